# A brace list in `storage.volumes` was misread

**Found by** an independent tester (a model).

**Symptom.** `/data/{0,1,2}/keelfs` put two volumes beside the configuration file.

**Cause.** The list was split at each comma, and braces were valid in a path.

**Fix.** Braces other than `{node}`, brackets and wildcards are refused in every path of `NodeSettings`.

**Test.** Five cases of `AllSettingsTest.refusesValueThatWouldBeMisread` fail without the fix. The original reproduction passes.

**Cost.** A directory whose real name has such a character must be moved or linked.
