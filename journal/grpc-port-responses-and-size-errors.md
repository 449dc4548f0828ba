# The gRPC port held unread responses, and called a size error temporary

Found by a review of this journal and of the tests that were changed or deleted.

**Unread responses.** A handler waited only for a response above 16 KiB to be written. A smaller one stayed in grpc-go's queue after its call
had returned its memory, so a caller with a closed HTTP/2 window could hold 16,384 of them, 256 MiB, on each connection.
Now every call stays open, and in its token's share, until its response is written. grpc-go reports that only for a buffer above 1 KiB, so
each response gets one. The cost is that allocation and one more wakeup for each call; it was not measured.
`TestHandlerRunsWhileTheCallerWithholdsItsWindow` failed before. No cluster ran under a memory cap.

**Oversized requests** got `resource_exhausted`, which the API defines as "retry later", because `RecvMsg` sends its own status.
The handler now reads the length prefix from the transport stream and answers `invalid_argument`. [An earlier review](input-syntax.md) declined that,
since the two methods belong to an internal type of grpc-go. If a release removes them, every test of the port fails.
`TestCallNeedsExactlyOneRequestWithinTheSizeLimit` and `TestGRPCLibraryCallsBothPorts` show it.

**Four deleted tests are back:** `TestGRPCLibrary`, `TestCallerSeesOnlyPublicErrorText`, `TestHandlerRunsUntilItsLargeResponseIsRead` and
`TestConnectionErrorIsRemote`. The first is rewritten for a port that serves only unary calls. They found no further fault.
