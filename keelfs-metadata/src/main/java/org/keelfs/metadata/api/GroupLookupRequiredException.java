package org.keelfs.metadata.api;

/** The call has had no effect, and is not fenced. Its submitter must look up a group, and submit it again with the result. */
public final class GroupLookupRequiredException extends ClientException {
    private static final long serialVersionUID = 1;

    private final String group;

    public GroupLookupRequiredException(String group) {
        super(ErrorKind.IO, "The membership of group " + group + " has not been looked up");
        this.group = group;
    }

    public String getGroup() {
        return group;
    }
}
