// Package framing reads and writes the unary calls of gRPC, gRPC-Web and Connect without net/http.
//
// It reads only well-formed, uncompressed requests. Its caller passes every other one to Connect's own handler, which so
// defines the protocols and words their errors.
package framing

import (
	"encoding/binary"
	"net/http"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/codec"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

// EnvelopeBytes is the size of the flags and the length that precede a message of gRPC.
const EnvelopeBytes = 5

// webTrailer ends a successful response of gRPC-Web.
const webTrailer = "\x80\x00\x00\x00\x10grpc-status: 0\r\n"

type family uint8

const (
	familyConnect family = iota
	familyGRPC
	familyGRPCWeb
)

// Protocol is the encoding of a unary call, which its Content-Type selects.
type Protocol struct {
	Codec       codec.Codec
	contentType string
	family      family
	// header and trailer are those of a successful response.
	header, trailer []callserver.Field
}

// protocols begins with the most common ones.
var protocols = []*Protocol{
	newProtocol("application/json", familyConnect, codec.JSON),
	newProtocol("application/grpc", familyGRPC, codec.Binary),
	newProtocol("application/proto", familyConnect, codec.Binary),
	newProtocol("application/grpc+proto", familyGRPC, codec.Binary),
	newProtocol("application/grpc+json", familyGRPC, codec.JSON),
	newProtocol("application/grpc-web", familyGRPCWeb, codec.Binary),
	newProtocol("application/grpc-web+proto", familyGRPCWeb, codec.Binary),
	newProtocol("application/grpc-web+json", familyGRPCWeb, codec.JSON),
}

func newProtocol(contentType string, family family, messageCodec codec.Codec) *Protocol {
	p := &Protocol{Codec: messageCodec, contentType: contentType, family: family, header: []callserver.Field{{Name: "content-type", Value: contentType}}}
	if family == familyGRPC {
		p.trailer = []callserver.Field{{Name: "grpc-status", Value: "0"}}
	}
	return p
}

// ParseMediaType returns the value of a Content-Type header in lower case, without parameters such as a charset.
func ParseMediaType(contentType string) string {
	mediaType, _, _ := strings.Cut(contentType, ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

func findProtocol(contentType string) *Protocol {
	for _, p := range protocols {
		if p.contentType == contentType {
			return p
		}
	}
	return nil
}

// GetFramingBytes returns by how much a request's body is larger than its message.
func (p *Protocol) GetFramingBytes() int {
	if p.family == familyConnect {
		return 0
	}
	return EnvelopeBytes
}

// CutMessage returns the message in body, or false unless body is exactly one uncompressed message.
func (p *Protocol) CutMessage(body []byte) (message []byte, isWellFormed bool) {
	if p.family == familyConnect {
		return body, true
	}
	if len(body) < EnvelopeBytes || body[0] != 0 || int(binary.BigEndian.Uint32(body[1:])) != len(body)-EnvelopeBytes {
		return nil, false
	}
	if len(body) == EnvelopeBytes && p.Codec.Name() == connect.CodecNameJSON {
		return []byte("{}"), true // An empty envelope stands for the empty message in every codec.
	}
	return body[EnvelopeBytes:], true
}

// BuildResponse returns the response that carries message. Its body overwrites buffer.
func (p *Protocol) BuildResponse(buffer []byte, message any) (callserver.Response, error) {
	body, err := p.Codec.MarshalAppend(append(buffer[:0], make([]byte, p.GetFramingBytes())...), message)
	if err != nil {
		return callserver.Response{}, connect.Errorf(connect.CodeInternal, "marshal message: %v", err)
	}
	if p.family != familyConnect {
		binary.BigEndian.PutUint32(body[1:], uint32(len(body)-EnvelopeBytes))
	}
	if p.family == familyGRPCWeb {
		body = append(body, webTrailer...)
	}
	return callserver.Response{Status: http.StatusOK, Header: p.header, Body: body, Trailer: p.trailer}, nil
}
