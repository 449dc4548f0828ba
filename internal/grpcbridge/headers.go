package grpcbridge

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc/metadata"
)

// binarySuffix marks a header whose values are base64 in Connect, and raw bytes in grpc-go.
const binarySuffix = "-bin"

// attachRequestHeaders adds those of headers that the gRPC metadata of ctx lacks.
func attachRequestHeaders(ctx context.Context, headers *connect.Header) (context.Context, error) {
	if headers.Len() == 0 {
		return ctx, nil
	}
	merged := metadata.MD{}
	for name, values := range headers.All() {
		for _, value := range values {
			if strings.HasSuffix(strings.ToLower(name), binarySuffix) {
				decoded, err := connect.DecodeBinaryHeader(value)
				if err != nil {
					return nil, fmt.Errorf("request header %s: %w", name, err)
				}
				value = string(decoded)
			}
			merged.Append(name, value)
		}
	}
	existing, _ := metadata.FromOutgoingContext(ctx)
	maps.Copy(merged, existing)
	return metadata.NewOutgoingContext(ctx, merged), nil
}

func copyMetadata(destination *connect.Header, source metadata.MD) {
	for name, values := range source {
		if strings.HasSuffix(name, binarySuffix) {
			for index, value := range values {
				values[index] = connect.EncodeBinaryHeader([]byte(value)) // grpc-go returns copies.
			}
		}
		destination.SetValues(name, values)
	}
}
