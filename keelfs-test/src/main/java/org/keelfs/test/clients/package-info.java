/** Commands that run the HDFS clients of other languages against a cluster. */
@NullMarked
package org.keelfs.test.clients;

import org.jspecify.annotations.NullMarked;
