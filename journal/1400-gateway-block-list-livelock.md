# A download of an open file never got its blocks while one member was silent

**Found by.** An independent tester (a model): `gateway-download-livelocks-on-hung-member`. Java read the file in 1.4 s, and the gateway sent no response.

**Cause.** `BlockLists` sent two requests in one attempt of Hadoop's retry handler, and only the first had the attempt's call id. The router answered the slow second one with
"It is in progress", and waited for a retry with its id, which never came. No other attempt of the gateway sends two requests.

**Fix.** The two requests are separate calls above the retries. The permits that bound the heap are still taken for each attempt.

**Test.** `BlockListsTest.retriesOnlyTheRequestThatIsInProgress` failed with both requests in one attempt. The other tests of that class now go through the gateway's proxy.
The original script gets the file in 2.4 s.

**Cost.** None known.
