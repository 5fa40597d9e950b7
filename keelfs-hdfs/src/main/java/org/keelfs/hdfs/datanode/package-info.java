/**
 * A storage node's services for Hadoop clients: the data transfer port, and the RPC port on which readers of a file
 * under construction ask for its last block's length.
 */
@NullMarked
package org.keelfs.hdfs.datanode;

import org.jspecify.annotations.NullMarked;
