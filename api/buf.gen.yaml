version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: paths=source_relative
  # Only the messages of the hot path; internal/gateway/codec uses the generated methods.
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: paths=source_relative,features=marshal+unmarshal+size
    types:
      - pollard.v1.CreateTransfersRequest
      - pollard.v1.CreateTransfersResponse
      - pollard.v1.SubmitTransfersRequest
      - pollard.v1.SubmitTransfersResponse
      - pollard.v1.GetTransfersRequest
      - pollard.v1.GetTransfersResponse
      - pollard.v1.GetAccountsRequest
      - pollard.v1.GetAccountsResponse
      - pollard.v1.ListEntriesResponse
      - pollard.v1.WatchTransfersResponse
      - pollard.v1.ExportAccountsResponse
      - pollard.v1.ListRawBlocksResponse
      - pollard.v1.ListHoldsResponse
      - pollard.v1.ListEntriesRequest
