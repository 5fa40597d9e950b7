# One member could not prove that it had missed no byte

## Problem

From the project's own records (0857, 0860). Before the first byte of a Go or Rust append, the file was unreadable while only one
holder answered. After a failover, the recovery of an unwritten block waited for a dead node.

## Cause

Only the active server knew which processes were older than a block (0642), and only recovery used that. It also compared them with the
block's stamp, which can be far older than the append.

## Fix

The server sends each process the last stamp that was issued before the server saw it, after a journal round that excludes a successor.
The process repeats it in its heartbeats, so later servers know it. From feature version 3 on, an append by a client other than Java
issues a stamp that no replica gets, as a mark of its start. A length query names the process that is older than the write, and such a
member answers alone.

A session is also recorded just before its node is placed, because the poll could come after the allocation.

## Checks

`OpenBlockLocatorTest.readsUnusedGoAppendFromOneMember` and
`RecoveryEvidenceTest.dropsAnUnwrittenBlockWithoutWaitingForADeadMemberAfterAFailover` were expected failures. The first now states
that its member is older than the append; without that, its state is an old disk's.
`closesAnUnusedAppendOnOneMemberThatRestartedJustBeforeIt` covers the mark across a failover. The simulator's reader takes such a
member's answer again, so P4 is checked on it.

## Cost

Heartbeat fields, and a version 3 field in the append record and the lease. A process learns its stamp about two heartbeats after its
start, and not in safe mode. Before finalization, it must be older than the block's own stamp.
