# The PostgreSQL sink accepted a revoked server, and refused ordinary URLs

**Found by** two independent tests that compared the sink with `psql`. With `sslmode=verify-full` and `PGSSLCRL`, the sink wrote to a server that `psql` refused. It also exited on `keepalives`, `hostaddr` and four other options.

**Cause.** One: pgx knows only some of libpq's options. It sends the others of a URL to the server as settings, and ignores their environment variables.

**Fix.** `applyLibpqOptions` takes each such option, and applies it, ignores it if it cannot change which server is accepted, or refuses it by name. Looking for the same mistake found
`PGGSSENCMODE=require`, `PGREQUIREPEER`, `PGREQUIRESSL` and `PGSSLMINPROTOCOLVERSION`, which were ignored silently too. Revocation lists are read at each connection, and every certificate of the chain needs a current one, as in libpq.

**What failed.** The first version used `x509.ParseRevocationList`. It refused the revoked server, but for the wrong reason: that function rejects every list of version 1, which `openssl ca -gencrl` writes by default.
It would have refused valid servers too. The deprecated `ParseDERCRL` reads both versions.

**Tests.** `TestServerIsCheckedAgainstTheRevocationListsOfLibpq` and `TestClientOptionsOfLibpqAreAppliedOrRefused`.
