# The local restore of a TLS cluster served plain HTTP

**Found by** an independent test that ran a wallet from the manual.

**How it showed.** `up --tls` was refused on the restored directory, and `client.json` had no `ca_certificate`.

**Cause.** `restore` built its local topology from the defaults of `up`.

**Fix.** It serves TLS if a source records an `https://` address, and has `--tls` to decide otherwise. A flag alone was rejected, since the old clients would still hang by default.

**Test.** `TestReadOnlyCopyKeepsTLSAndStaysAtItsHeight`.
