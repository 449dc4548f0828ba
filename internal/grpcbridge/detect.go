package grpcbridge

import (
	"bytes"
	"io"
	"net"
	"os"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// settingTrueBinaryMetadata is an extension of gRPC's C++ core, on which Python, Ruby and PHP also run.
	settingTrueBinaryMetadata http2.SettingID = 0xfe03
	// These are HTTP/2's initial values, which hold until a server has taken the connection.
	maxFrameBytes    = 16 << 10
	headerTableBytes = 4096
	// maxOpeningBytes limits what a client sends before it acknowledges the first SETTINGS frame. Flow control
	// admits 64 KiB of request bodies.
	maxOpeningBytes = 1 << 20

	// These are substrings of the libraries' User-Agent headers.
	coreUserAgent = "grpc-"
	goUserAgent   = "grpc-go/"
	javaUserAgent = "grpc-java"
)

// detectGRPCLibrary reports whether the peer itself is a gRPC library, and so will send nothing but gRPC, as
// grpc-go requires. The first request does not show that, since a proxy forwards it and may send JSON next. So
// the peer's SETTINGS, which no proxy forwards, must match too. opening gets the bytes that the server must read first.
func detectGRPCLibrary(connection net.Conn, opening *bytes.Buffer) (bool, error) {
	reader := io.TeeReader(io.LimitReader(connection, maxOpeningBytes), opening)
	// An HTTP/1 request can be shorter than the preface.
	var next [1]byte
	for _, expected := range []byte(http2.ClientPreface) {
		if _, err := io.ReadFull(reader, next[:]); err != nil || next[0] != expected {
			return false, err
		}
	}
	framer := http2.NewFramer(connection, reader)
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), maxOpeningBytes
	frame, err := framer.ReadFrame()
	userAgent := identifyLibrary(frame)
	if userAgent == "" {
		return false, err
	}
	// gRPC libraries send no request before they have the server's SETTINGS. net/http sends this setting too, and
	// RFC 9218 forbids a later frame to change it.
	if err := framer.WriteSettings(http2.Setting{ID: http2.SettingNoRFC7540Priorities, Val: 1}); err != nil {
		return false, err
	}
	return examineFirstRequest(framer, opening, userAgent)
}

// examineFirstRequest also removes from opening the pings that it answers, and the acknowledgement of
// detectGRPCLibrary's SETTINGS, which net/http would treat as a protocol error.
func examineFirstRequest(framer *http2.Framer, opening *bytes.Buffer, userAgent string) (isLibrary bool, _ error) {
	for isDecided, isAcknowledged := false, false; !isDecided || !isAcknowledged; {
		frameStart := opening.Len()
		frame, err := framer.ReadFrame()
		if isAcknowledged && os.IsTimeout(err) {
			return false, nil // The idle peer's SETTINGS need a server's acknowledgement.
		} else if err != nil {
			return false, err
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if frame.IsAck() {
				opening.Truncate(frameStart)
				isAcknowledged = true
			}
		case *http2.MetaHeadersFrame:
			if !isDecided {
				isLibrary, isDecided = userAgent != goUserAgent || isEncodedByGo(frame, opening.Bytes()[frameStart:]), true
			}
			isLibrary = isLibrary && isLibraryRequest(frame, userAgent)
		case *http2.PingFrame:
			if err := framer.WritePing(true, frame.Data); err != nil {
				return false, err
			}
			opening.Truncate(frameStart)
		}
	}
	return isLibrary, nil
}

// identifyLibrary returns the user agent of the gRPC library that sends such a first frame, or "".
func identifyLibrary(frame http2.Frame) string {
	settings, isSettings := frame.(*http2.SettingsFrame)
	if !isSettings {
		return ""
	}
	_, hasExtension := settings.Value(settingTrueBinaryMetadata)
	streamLimit, hasStreamLimit := settings.Value(http2.SettingMaxConcurrentStreams)
	_, hasPushSetting := settings.Value(http2.SettingEnablePush)
	switch {
	case hasExtension:
		return coreUserAgent
	case hasStreamLimit && streamLimit == 0:
		return javaUserAgent
	case !hasStreamLimit && !hasPushSetting:
		return goUserAgent
	default:
		return ""
	}
}

// isEncodedByGo tells grpc-go from other clients with its SETTINGS, such as a proxy on the http2 module of Node.js. Each
// hop encodes headers anew, and Go's general HTTP/2 client disables push. encoded is a connection's first HEADERS frame.
func isEncodedByGo(headers *http2.MetaHeadersFrame, encoded []byte) bool {
	var expected bytes.Buffer
	encoder := hpack.NewEncoder(&expected)
	for _, field := range headers.Fields {
		_ = encoder.WriteField(hpack.HeaderField{Name: field.Name, Value: field.Value}) // A bytes.Buffer returns no error.
	}
	return bytes.HasSuffix(encoded, expected.Bytes())
}

func isLibraryRequest(headers *http2.MetaHeadersFrame, userAgent string) bool {
	isBinaryGRPC, hasLibraryAgent := false, false
	for _, field := range headers.RegularFields() {
		switch {
		case field.Name == "content-type":
			isBinaryGRPC = field.Value == "application/grpc" || field.Value == "application/grpc+proto"
		case field.Name == "user-agent":
			hasLibraryAgent = strings.Contains(field.Value, userAgent)
		case field.Name == "via", field.Name == "forwarded", strings.HasPrefix(field.Name, "x-forwarded-"):
			return false
		}
	}
	return isBinaryGRPC && hasLibraryAgent
}
