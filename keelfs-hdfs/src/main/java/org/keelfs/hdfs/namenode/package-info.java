/**
 * The protocols that Hadoop clients and tools expect of a NameNode, translated onto the metadata server's client and
 * admin services.
 */
@NullMarked
package org.keelfs.hdfs.namenode;

import org.jspecify.annotations.NullMarked;
