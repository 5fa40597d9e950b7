# A client declares itself by its port

**Problem.** One client id in 16 fits both Java and Rust ([0934](0934-rust-or-java.md)), and a prefix of 640 MiB equals a default stream's open. The tests of
names and ids existed in six classes.

**Rule.** `ClientProfile` is computed from a declaration and the RPC header, and travels in `CallContext`. A router has two more ports, one for Java and one for
the other libraries, and passes the port to the server in `OpenSession`. The header overrides a declaration that it contradicts. Gateways and `keelfs fs` set a caller
context on the shared port, because during an upgrade they meet routers without the new ports.

**One directory for every library.** Users point Java, Rust and Go at the same `HADOOP_CONF_DIR`. A Rust client on Java's port would be taken for Java once in 16, and read an
open file short. From the sources of the four parsers:

| Way to give Java another address | Why not |
| --- | --- |
| `dfs.namenode.rpc-address.auxiliary-ports` | My first choice. It needs an address with a scheme, and Go takes its value for an address. |
| A variable in the list of servers | Go takes every address key. With both ports of one router first, it never reaches the other router in a partition. |
| An include, a nested element, or attributes | libhdfs3 refuses the file. |
| `final` in `core-site.xml` | Hadoop logs a warning at each load. |
| **Two `value` elements** | Chosen. Hadoop and Go take the last, hdfs-native and libhdfs3 the first. Go's header identifies it on any port. |

**Which ports.** Offsets 0 to 5 are taken, and an existing cluster can have another node at +6. So `client.port-offset` defaults to 6 only where the configuration shows those
ports as free, and a new local cluster sets it beyond its nodes. A router that cannot bind them does not start: a generated configuration must never lead to another service.

**Deleted.** `ClientLibrary`, the copies of its prefixes, and the table of clients that had used the whole-file prefetch size, which cost a cache write for each open. Without that table an
earlier generated configuration always has the 640 MiB fault, which it had until its first open before. `AmbiguousClients` remains, for the shared port only.

**The fast path.** Java's opens and status calls pass `ReaderTracker` without a wrapper. Go's and Rust's get `CheckedReply`, which forwards `prepare` and checks when the result is
sent, because a prepared result can be discarded. The warm-up now runs the same layers, both ports and ambiguous ids.

**Not tested.** libhdfs3 itself, and Hadoop before 3.5, whose parser was not read. The warm-up leaves out the group lookup, and Go's and Rust's checks.
