version: v2
plugins:
  # It is not a tool of go.mod, where its dependencies would raise the versions of the product's.
  - local: [go, run, github.com/sudorandom/protoc-gen-connect-openapi@v0.25.8]
    out: .
    strategy: all
    opt: [path=openapi.yaml, base=openapi.base.yaml, features=connectrpc, short-operation-ids, short-service-tags, trim-unused-types]
