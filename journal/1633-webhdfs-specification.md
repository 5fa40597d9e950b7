# The gateway against WebHDFS's specification and HDFS 3.5.0

A developer (a model) read the specification, and sent 283 requests to HDFS 3.5.0 and to the gateway. They cover every served operation, on a file, a directory, an absent path, a path below a file and without permission, and invalid parameters. It then made 68 calls with Python's `hdfs`, fsspec, curl and Hadoop's shell against both. Those differ only by [1631](1631-failed-http-changes.md).

| Request | Before | Now |
| --- | --- | --- |
| `OPEN`, `GETFILECHECKSUM` | The result | 307, after a check of the file |
| The first request of `APPEND`, and with `noredirect` | Unchecked | Checked |
| The 201 of `CREATE` | No `Location` | `webhdfs://HOST:PORT/PATH`, as specified; HDFS sends `hdfs://` |
| A `blocksize`, `replication` or `buffersize` below 1; `SETOWNER` without a name | 403 or success | 400 |
| `createflag` with both `CREATE` and `APPEND` | 201, as in HDFS | 400, as specified |
| `SETPERMISSION` without a mode | 400 | 644 or 755, as specified; HDFS sets 755 on files too |
| A server's error that the client library cannot instantiate, and an upload's overlong name | 400 | The status of its class |

## The redirect would have given fsspec wrong bytes

`WebHDFile._fetch_range` checks the status of its first request only. After a redirect it returns any body, so an error's JSON becomes file content. Without the redirect that could not happen. It needs a change between the two requests, or a block that cannot be read.

| Option | Result |
| --- | --- |
| No redirect for `python-requests` | Not built. It is the most common way to program against the specification. |
| Check everything in the first request | Done, but it cannot cover what happens afterwards. |
| Send the error with its status, and abort the response before its last chunk | Chosen, for a second request from `python-requests` with both `offset` and `length`. |

Another program that sends such a request gets a broken connection after the right status. With `data_proxy`, `http_clients.py` deletes the file between fsspec's two requests.

## Cost

A 64 KiB `OPEN` took 2.1 to 2.8 ms before and 3.1 to 4.5 ms after (medians of 500, three alternating runs after a warm-up, on shared cores). A program that does not follow redirects now reads an empty body with status 307. Two reproduction scripts were such programs; their copies follow the redirect, and check the same.

## Differences from HDFS that the specification allows

- An error that the first request can see is returned there. HDFS redirects first for an existing target, a directory or a denied append, so its client sends the data in vain.
- `OPEN` at the end of a file returns no bytes; HDFS answers 403.
- `GETXATTRS` without `encoding` and `SETXATTR` without `flag` work; HDFS answers 400.
- `doas` needs no proxy rule, because any caller may state any user.
- Some errors have another class under the same status.

**Not tested.** The status 401, because nothing raises a `SecurityException` without authentication.
