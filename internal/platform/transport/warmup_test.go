package transport

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestWarmUpPadsOnlyIdleDistantConnectionsWithinItsBudget(t *testing.T) {
	const initialWindow, distant = 16 << 10, 70 * time.Millisecond
	for _, test := range []struct {
		name              string
		sender, recipient wire.Role
		state             socketState
		growth, expected  int
	}{
		{"orderers", wire.RoleOrderer, wire.RoleOrderer, socketState{distant, initialWindow, true}, 2, ordererWindowBytes - initialWindow},
		{"a node to an orderer", wire.RoleNode, wire.RoleOrderer, socketState{distant, initialWindow, true}, 2, nodeWindowBytes - initialWindow},
		{"an orderer to a node", wire.RoleOrderer, wire.RoleNode, socketState{distant, initialWindow, true}, 2, nodeWindowBytes - initialWindow},
		{"a lossy link", wire.RoleNode, wire.RoleNode, socketState{distant, initialWindow, true}, 1, paddingWindowCount * nodeWindowBytes},
		{"a busy link", wire.RoleNode, wire.RoleNode, socketState{distant, initialWindow, false}, 2, 0},
		{"one region", wire.RoleNode, wire.RoleNode, socketState{2 * time.Millisecond, initialWindow, true}, 2, 0},
		{"a node to a prover", wire.RoleNode, wire.RoleProver, socketState{distant, initialWindow, true}, 2, proverWindowBytes - initialWindow},
		{"a prover to a node", wire.RoleProver, wire.RoleNode, socketState{distant, initialWindow, true}, 2, 0},
	} {
		w, now, total := newWarmUp(test.sender, test.recipient, time.Now()), time.Now().Add(maxWarmUpDelay), 0
		for range 1000 {
			if byteCount := w.computePaddingBytes(test.state, now); byteCount > 0 {
				total, test.state.windowBytes = total+byteCount, test.state.windowBytes*test.growth
			}
		}
		if total != test.expected {
			t.Errorf("%s: the padding has %d bytes, expected %d", test.name, total, test.expected)
		}
	}
}

func TestReaderSkipsPadding(t *testing.T) {
	var buffer []byte
	for remaining := 100_000; remaining > 0; {
		buffer, remaining = appendPadding(buffer, remaining)
	}
	expected := &wire.TermRequest{RequestId: 7}
	buffer, _ = appendFrame(buffer, expected)
	reader := frameReader{source: bytes.NewReader(buffer), bulkReads: new(progressTracker)}
	if message, err := reader.readMessage(); err != nil || !proto.Equal(message, expected) || len(buffer) < 100_000 {
		t.Errorf("%d bytes gave %v and error %v, expected %v after the padding", len(buffer), message, err, expected)
	}
}
