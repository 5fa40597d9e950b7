package org.keelfs.test.blackbox.checker;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;

/**
 * The sequential specification of one directory of the namespace workload. Immutable.
 *
 * @param permissions the permission of each relative path; the directory itself is the empty path
 */
record NamespaceModel(NavigableMap<String, Integer> permissions) {
    static final NamespaceModel EMPTY = new NamespaceModel(new TreeMap<>(Map.of("", 0)));

    /** The state after a successful call, and its reply text. */
    record Result(NamespaceModel model, String text) {}

    /** Returns the result of {@code request}, or empty if it must be rejected in this state. */
    Optional<Result> applyRequest(Request request) {
        if (!isPreconditionMet(request)) {
            return Optional.empty();
        }
        String name = request.name();
        return Optional.of(
                switch (request.kind()) {
                    case RENEW_LEASE -> new Result(this, "");
                    case STAT -> new Result(this, describeEntry(name));
                    case LIST ->
                        new Result(
                                this,
                                permissions.keySet().stream()
                                        .filter(path -> !path.isEmpty()
                                                && getParent(path).equals(name))
                                        .map(this::describeEntry)
                                        .collect(joining(",")));
                    default -> new Result(applyChange(request), "");
                });
    }

    private boolean isPreconditionMet(Request request) {
        boolean exists = permissions.containsKey(request.name());
        return switch (request.kind()) {
            case MAKE_DIRECTORY -> hasParent(request.name());
            case MAKE_FILE -> hasParent(request.name()) && !exists;
            case RENAME ->
                exists && hasParent(request.destination()) && !permissions.containsKey(request.destination());
            case RENAME_OVERWRITE -> exists && hasParent(request.destination());
            default -> exists;
        };
    }

    private NamespaceModel applyChange(Request request) {
        String name = request.name();
        NavigableMap<String, Integer> changed = new TreeMap<>(permissions);
        switch (request.kind()) {
            case MAKE_DIRECTORY, MAKE_FILE -> changed.putIfAbsent(name, request.argument());
            case SET_PERMISSION -> changed.put(name, request.argument());
            default ->
                permissions.forEach((path, permission) -> {
                    if (path.equals(name) || path.startsWith(name + "/")) {
                        changed.remove(path);
                        if (request.kind() != Kind.REMOVE) {
                            changed.put(request.destination() + path.substring(name.length()), permission);
                        }
                    }
                });
        }
        return new NamespaceModel(changed);
    }

    private boolean hasParent(String path) {
        return permissions.containsKey(getParent(path));
    }

    private static String getParent(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }

    private String describeEntry(String path) {
        return path.substring(path.lastIndexOf('/') + 1) + "=" + permissions.get(path);
    }
}
