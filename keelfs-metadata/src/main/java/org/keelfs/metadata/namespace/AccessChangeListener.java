package org.keelfs.metadata.namespace;

/** Receives each inode that an edit links, or whose owner, mode or ACL it changes. It must not append an edit. */
@FunctionalInterface
public interface AccessChangeListener {
    AccessChangeListener NONE = (_, _) -> {};

    /** {@code oldParent} is the directory from which {@code inode} was renamed, or 0 for any other change. */
    void noteAccessChange(int inode, int oldParent);
}
