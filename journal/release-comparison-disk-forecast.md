# The comparison with earlier releases failed while the disk was filling

**Found by** CI, twice. `TestDocumentedCallsOfEarlierReleasesWork` reported that a node's disk forecast was missing from `GetStatus`.

**Cause.** The test was wrong. It requires each field of an earlier release's answer in the current one, but the forecast is set only while the free
space shrinks. That depends on what other tests write while each of the two clusters samples its disk.

**Wrong first fix.** The field was excluded as `disk_full_in`, the spelling in the failed run, which came from `pollard status --json`. The API spells it
`diskFullIn`. One passing run proved nothing, since the forecast is usually absent from both answers.

**Fix.** Both spellings are excluded, and `TestComparisonIgnoresTheDiskForecast` marshals the message both ways.
