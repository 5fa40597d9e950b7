# Short reads from a returned volume

## Problem

An independent tester (a model) found (`datapath/every-second-open-is-short`) that every second read of an open file lacked flushed bytes
after one volume had returned with old contents.

## Cause

A restarted replica refused a client's first length request, and answered the next with its own length, however much later that came.

## Fix

A restarted replica never gives a reader its own length. The server asks the members before it answers an open (`OpenBlockLocator`), and
lists one that stayed in the pipeline first. Letting the refusals expire would not help a client that opens twice in quick succession.

## Checks

`OpenBlockLocatorTest.skipsOldDiskForMemberThatStayedInPipeline` fails without the server's query. The reproduction reads 101,000 bytes six
times.

## Cost

Each open of a file under construction costs a connection from the active server to a member's data port.
