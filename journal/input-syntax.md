# One reading for every ID, number, time and host name

## Problem

General-purpose parsers accept more than users mean, and the command then exits 0. The API had already been fixed for the first
row below, in its own function, so the flag, the SDK and the trace reader kept the fault. A search for every parser found these:

| Input | Was read as | Now |
| --- | --- | --- |
| `--id p<UUID>1`, then `p<UUID>2`; the same in `submit` files and traces | One ID: `uuid.Parse` takes any two characters for braces | Refused |
| `--shards 010`, and every other flag of pflag's integer types | Octal | Decimal, as the ledger's own flags already were |
| YAML `port: 07410`, `replicas: 3.9`, `workers: 00`, `port:` | 3848, 3, and twice the default | Refused |
| A second YAML document; a second object or a repeated field in `client.json` | Ignored, or the last one | Refused |
| `NODE2.example.com` or `node2.example.com.` beside `node2.example.com`; zones `a` and `A` | Two failure domains, so one machine could hold a majority | Refused |
| Host `010.0.0.1` or `10.1` | An address to the C library, a DNS name to Go's resolver and in the certificate | Refused |
| `--until 23:59:59` | That second's first instant | Its last |
| `"expiresAt": "0001-01-01T00:00:00Z"` in a `submit` file | No expiry, though a node reads it as expired | Expired |
| Reference `00042` on the live page | Account 42 | Both lookups run, and the page names the other account |

The API's JSON numbers, cursors and page tokens needed no change.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where | A check in each caller, which is how the UUID fault survived | `internal/platform/syntax`. `forbidigo` forbids the raw parsers, one test feeds bad spellings to every flag of the command tree, and one finds every integer field of the YAML types |
| Two spellings of a host | Converting to lower case. Chains already record addresses and zones as written, so a later `issue` would have given the same machine a second zone | Keep the text, and refuse a second spelling, in a topology and in `RegisterProcess` |
| A leading zero in YAML | Decimal. Other YAML 1.1 tools read the same file as octal, and an existing file would silently move to another port | Refuse |
| `--until` the current second, which now has not ended | Refusing it would break `--until "$(date -Is)"` | Wait for its end |
| `statement --until` before the genesis | Refusing it as `export` does. An empty list is the right answer | Print the empty list without balances; refuse `--summary` |
| A flag that is given twice | Refusing it. Wrapper scripts override defaults that way | The last one counts, as is usual |

## Oversized requests

Connect and grpc-go report their read limit as `resource_exhausted`, which this API uses for "retry later". The gateway now converts it to
`invalid_argument`. Connect's error has no type, so its text is matched, and a test on each protocol guards that. The match must come before
the unwrapping of admission errors: Connect discards an oversized gRPC message through the reader that charges memory, and wraps that refusal.

The right code was not enough. A caller that writes its whole request first sees the closed connection, not the answer, and resends. So the node
discards up to 64 MiB more. The guess that only HTTP/1 needs this was wrong: curl reported a 6 MB request over HTTP/2 as a stream error.

On the optional gRPC port, grpc-go's `RecvMsg` sends its status before it returns. The ways around it are to buffer the message before
admission, or to call its internal transport; neither is worth it, so that port keeps the code that gRPC specifies.

## Files as people save them

Samples of the seven kinds of input file were rewritten in 16 to 67 ways each: encodings, separators, title rows, and spellings of numbers and times.
None was silently misread. Scientific notation that shows every digit now loads, and three messages gained their line or cause. A `submit` file still
needs exact RFC 3339, since it is the API's JSON, and references are still compared as bytes, so NFC and NFD differ.
