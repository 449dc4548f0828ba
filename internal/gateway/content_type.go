package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/framing"
)

// The content types that Connect serves. It answers any other with an empty response.
var (
	grpcTypes = []string{
		"application/grpc", "application/grpc+proto", "application/grpc+json",
		"application/grpc-web", "application/grpc-web+proto", "application/grpc-web+json",
	}
	unframedTypes = []string{"application/json", "application/proto"}
	unaryTypes    = slices.Concat(unframedTypes, grpcTypes)
	streamTypes   = append([]string{"application/connect+json", "application/connect+proto"}, grpcTypes...)
)

// normalizeContentType removes parameters, such as a charset, from the Content-Type of a request to the procedure.
func (p *policy) normalizeContentType(header http.Header) error {
	supported, original := unaryTypes, header.Get("Content-Type")
	if p.isStream {
		supported = streamTypes
	}
	mediaType := framing.ParseMediaType(original)
	if !slices.Contains(supported, mediaType) {
		return fmt.Errorf("the Content-Type header is %.64q, but %s expects %s, %s or %s", original, p.method, supported[0], supported[1], supported[2])
	}
	if mediaType != original {
		header.Set("Content-Type", mediaType)
	}
	return nil
}

func writeUnsupportedType(writer http.ResponseWriter, cause error) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(http.StatusUnsupportedMediaType)
	// The only error is a closed connection.
	_ = json.NewEncoder(writer).Encode(map[string]string{"code": connect.CodeInvalidArgument.String(), "message": cause.Error()})
}
