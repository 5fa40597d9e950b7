/**
 * Dispatches client calls to their handlers on the active server. A handler validates a call whole and turns a change
 * into one edit record (I3). The order of its checks decides which exception a client gets, and follows HDFS.
 */
@NullMarked
package org.keelfs.metadata.namespace.service;

import org.jspecify.annotations.NullMarked;
