# Inodes in the volume trash

## Problem

An independent tester (a model) found (`datapath/trash-holds-all-inodes`) that an empty cluster refused every write once its trash held a
file for each inode.

## Cause

Only free bytes were counted.

## Fix

The node reads `statvfs`, and keeps a reserve of inodes as it does of bytes. The trash is purged below twice the reserve, and the volume is
full below it. A copy retries after a purge, as a write does. Recognizing the error's text was rejected, because it depends on the locale.

## Checks

Both tests of `InodeExhaustionTest` fail without the reserve. The reproduction writes and deletes its 300 files.

## Cost

Up to 16,384 inodes of a volume stay unused.
