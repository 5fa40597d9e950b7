# Opens with a dead member

## Problem

An independent tester (a model) found (`datapath/open-of-open-file-stalls-on-dead-machine`) that one dead machine stalled the open of an
unclosed file for 47 s.

## Cause

The dead member stayed first in the list, and the client tries to connect 45 times.

## Fix

The server lists a member that has just answered it first, and asks the next after 0.2 s. Suspected members are asked last. For a member
that only the client cannot reach, the generated configuration allows two attempts (`ClientConfigurationTest`).

## Checks

`OpenBlockLocatorTest.listsAnsweringMemberBeforeSilentOne` and `BlockLocationsTest.listsSuspectedMemberOfOpenBlockLast` fail without the
change. The reproduction's slowest open took 234 ms.

## Cost

That of [0667](0667-short-reads-from-a-returned-volume.md).
