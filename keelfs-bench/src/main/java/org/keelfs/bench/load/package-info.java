/** The open-loop client load: the operation mixes, the checks of every answer, and the two generators, which are the unmodified Hadoop client and a light asynchronous Hadoop RPC client. The load runs in child JVMs. */
@NullMarked
package org.keelfs.bench.load;

import org.jspecify.annotations.NullMarked;
