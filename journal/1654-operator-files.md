# A line means what was typed, or is refused

**Problem.** The configuration, rack and group files had three readers with three comment rules. `java.util.Properties` drops unknown
escapes, joins a comment into a continued value, and knows no line numbers.

**Rule.** One reader (`OperatorFile`) decodes, strips comments, numbers lines and refuses invisible characters and typographic quotes.
`ConfigurationFile` accepts the subset of the properties format that has only one reading. Filtering the text before `Properties` would have
needed the same parsing, and still given no line numbers.

**Refuse, never reinterpret.** The friendly reading of `rack#1` is the rack `rack#1`, of `/dc1/r3/` the rack `dc1/r3`, and of a commented-out volume
no volume. But a running cluster has stored `rack` and `dc1/r3/`, and may have replicas in a directory called `#`. Any new meaning would change
it silently at the upgrade, so every line that was accepted either keeps its meaning or is refused.

The same kind, beyond the reported cases: `192.168.1/24` trusted `192.168.0.0/24`; a backslash without a comma joined two volumes into one
path; a stray backslash swallowed the next key; `lab:alice:bob:carol` had one member. A lower-case `b` is refused only in bandwidths, because nobody
gives a size in bits.

**Test.** Of 52 generated variants of the three files (encodings, line ends, quotes, scripts), none was misread, and each refusal named
its cause. An empty group file is accepted, since it is also how an operator ends all memberships.
