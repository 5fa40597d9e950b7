/**
 * The client calls that a metadata server serves, free of Hadoop types. A front end decodes a call
 * into a {@link org.keelfs.metadata.api.ClientRequest}, submits it to the {@link
 * org.keelfs.metadata.api.ClientService} and encodes the reply. Every type here is immutable, so it
 * can cross threads.
 */
@NullMarked
package org.keelfs.metadata.api;

import org.jspecify.annotations.NullMarked;
