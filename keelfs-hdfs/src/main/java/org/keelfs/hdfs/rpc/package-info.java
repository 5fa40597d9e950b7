/**
 * A server for Hadoop RPC version 9 with simple authentication. It decodes requests and encodes
 * responses on the network threads, and knows nothing about the protocols that it carries.
 */
@NullMarked
package org.keelfs.hdfs.rpc;

import org.jspecify.annotations.NullMarked;
