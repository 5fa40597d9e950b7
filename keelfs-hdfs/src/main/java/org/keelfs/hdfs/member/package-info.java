/** A metadata server's requests to the data ports of pipeline members. */
@NullMarked
package org.keelfs.hdfs.member;

import org.jspecify.annotations.NullMarked;
