/** KeelFS as the system under test: real metadata and journal processes on a checkpoint of the dataset. */
@NullMarked
package org.keelfs.bench.keelfs;

import org.jspecify.annotations.NullMarked;
