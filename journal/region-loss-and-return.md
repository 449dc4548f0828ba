# The seconds after a region's loss, and the refusals at its return

The [national peak](national-peak.md) left two events untraced: 12 s of high latency after the loss of the ordering leader's region, and 64,000 payments that were refused as `unavailable` at its return.
