/**
 * Operator actions and status: the operations, their dispatch on the apply thread, the server and client of the admin
 * port, and the durable audit trail.
 */
@NullMarked
package org.keelfs.metadata.admin;

import org.jspecify.annotations.NullMarked;
