# `DeleteObjects` refused 1,000 keys with escaped characters

**Found by** an independent tester (a model). A batch with over 100,000 `&amp;` got `MalformedXML`.

**Cause.** The JDK counts predefined entities against its entity limits. **Fix.** Those limits are off; the parser accepts no DTD, and the body has at most 6 MiB. **Cost.** None.

**Test.** `XmlListTest`.
