/**
 * Files and directories as clients see them. {@link org.keelfs.metadata.namespace.NamespaceService} validates each call
 * whole on the active server and turns a change into one edit record; {@link
 * org.keelfs.metadata.namespace.NamespaceState} applies the records on every server (I3). The order of the checks in a
 * call decides which exception a client gets, and follows HDFS. Everything here belongs to the apply thread, unless it says that it is thread-safe.
 */
@NullMarked
package org.keelfs.metadata.namespace;

import org.jspecify.annotations.NullMarked;
