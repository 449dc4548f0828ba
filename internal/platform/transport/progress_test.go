package transport

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestPartOfABulkFrameCountsAsProgress(t *testing.T) {
	for message, expected := range map[proto.Message]bool{
		&wire.NodeHeartbeat{Incarnation: 1}:                     false,
		&wire.BlockBody{Body: make([]byte, 100)}:                true,
		&wire.StoreChunk{Data: make([]byte, minBulkFrameBytes)}: true,
	} {
		frame := mustSucceed(appendFrame(nil, message))
		reader := frameReader{source: bytes.NewReader(frame[:len(frame)-1]), bulkReads: new(progressTracker)}
		_, err := reader.readMessage()
		if hasProgress := reader.bulkReads.lastTime.Load() != nil; !errors.Is(err, io.ErrUnexpectedEOF) || hasProgress != expected {
			t.Errorf("part of a %T gave error %v and progress %t, expected progress %t", message, err, hasProgress, expected)
		}
	}
}

func TestBulkProgressEndsWithTheConnection(t *testing.T) {
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
	for _, expected := range []bool{true, false} {
		deadline := time.Now().Add(testTimeout)
		for sender.GetBulkProgress("node-2").IsSending != expected || receiver.GetBulkProgress("node-1").IsReceiving != expected {
			if time.Now().After(deadline) {
				t.Fatalf("IsSending and IsReceiving did not become %t", expected)
			}
			sender.SendBulk("node-2", &wire.BlockBody{Shard: 1})
			time.Sleep(20 * time.Millisecond)
		}
		receiver.Close()
	}
}

func TestAcknowledgedBytesGrowUntilTheConnectionEnds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the acknowledged bytes")
	}
	authority := newAuthority(t)
	sender := startEndpoint(t, endpointOptions{name: "node-1", issuer: authority, trusted: authority})
	receiver := startEndpoint(t, endpointOptions{name: "node-2", issuer: authority, trusted: authority})
	sender.SetAddress("node-2", receiver.options.AdvertiseAddress)
	sendUntil := func(isExpected func(byteCount uint64) bool) {
		t.Helper()
		for deadline := time.Now().Add(testTimeout); !isExpected(sender.CountAcknowledgedBytes("node-2")); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the count of acknowledged bytes stays at %d", sender.CountAcknowledgedBytes("node-2"))
			}
			sender.Send("node-2", &wire.NodeHeartbeat{})
		}
	}
	var firstCount uint64
	sendUntil(func(byteCount uint64) bool { firstCount = byteCount; return byteCount > 0 })
	sendUntil(func(byteCount uint64) bool { return byteCount > firstCount })
	receiver.Close()
	sendUntil(func(byteCount uint64) bool { return byteCount == 0 })
}
