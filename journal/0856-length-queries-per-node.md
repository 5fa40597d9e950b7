# Queries to one hung node delayed every open file

## Problem

An independent tester (a model) found that one user's listings stalled the read of an unrelated open file for up to 15 s, and
shortened its listed length. 0667 had caused it.

## Cause

All length queries shared 256 permits, and one to a hung node held its permit for 5 s.

## Fix

A query takes one of 32 permits of its node first, and then one of 2,048 in all.

## Checks

`OpenBlockLocatorTest.answersForHealthyMembersWhileQueriesToSilentNodeWait` failed before the change. In the reproduction the read
takes 0.2 s, and the listing is right.

## Cost

The server can have 2,048 such sockets open.
