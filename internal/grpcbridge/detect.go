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
	if settings, isSettings := frame.(*http2.SettingsFrame); !isSettings || !hasLibrarySettings(settings) {
		return false, err
	}
	// gRPC libraries send no request before they have the server's SETTINGS. net/http sends this setting too, and
	// RFC 9218 forbids a later frame to change it.
	if err := framer.WriteSettings(http2.Setting{ID: http2.SettingNoRFC7540Priorities, Val: 1}); err != nil {
		return false, err
	}
	return examineFirstRequest(framer, opening)
}

// examineFirstRequest also removes from opening the pings that it answers, and the acknowledgement of
// detectGRPCLibrary's SETTINGS, which net/http would treat as a protocol error.
func examineFirstRequest(framer *http2.Framer, opening *bytes.Buffer) (isLibrary bool, _ error) {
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
			isLibrary, isDecided = (isLibrary || !isDecided) && isLibraryRequest(frame), true
		case *http2.PingFrame:
			if err := framer.WritePing(true, frame.Data); err != nil {
				return false, err
			}
			opening.Truncate(frameStart)
		}
	}
	return isLibrary, nil
}

// hasLibrarySettings accepts the C++ core by its extension, grpc-java by its limit of 0 pushed streams, and
// grpc-go and grpc-js by their not disabling push, which proxies and browsers do.
func hasLibrarySettings(settings *http2.SettingsFrame) bool {
	_, hasExtension := settings.Value(settingTrueBinaryMetadata)
	streamLimit, hasStreamLimit := settings.Value(http2.SettingMaxConcurrentStreams)
	_, hasPushSetting := settings.Value(http2.SettingEnablePush)
	return hasExtension || hasStreamLimit && streamLimit == 0 || !hasStreamLimit && !hasPushSetting
}

func isLibraryRequest(headers *http2.MetaHeadersFrame) bool {
	isBinaryGRPC, hasLibraryAgent := false, false
	for _, field := range headers.RegularFields() {
		switch {
		case field.Name == "content-type":
			isBinaryGRPC = field.Value == "application/grpc" || field.Value == "application/grpc+proto"
		case field.Name == "user-agent":
			hasLibraryAgent = strings.Contains(field.Value, "grpc-")
		case field.Name == "via", field.Name == "forwarded", strings.HasPrefix(field.Name, "x-forwarded-"):
			return false
		}
	}
	return isBinaryGRPC && hasLibraryAgent
}
