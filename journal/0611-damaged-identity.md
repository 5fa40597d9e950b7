# A damaged identity file stopped a metadata server

**Found by:** An independent tester (a model), with `calls/damaged-identity-stops-server`.

**Cause:** Any other text counted as another cluster's identity.

**Fix:** Malformed, unreadable or missing contents count as damage. The server deletes its marks and watermark, and writes the
file again.

**Test:** `DataDirectoryTest`.

**Rerun:** The script passes.

**Cost:** Damage that leaves a well-formed name is still refused, now with the remedy.
