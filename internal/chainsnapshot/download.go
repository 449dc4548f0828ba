// Package chainsnapshot downloads a snapshot of the ordering state from an orderer, in chunks. Nodes
// and lagging orderers both use it.
package chainsnapshot

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	retryInterval = 100 * time.Millisecond
	// maxRetries bounds the wait for one chunk, which includes the encoding of the snapshot.
	maxRetries       = 50
	maxSnapshotBytes = 2 << 30
)

// Result is a downloaded snapshot.
type Result struct {
	Message *wire.ChainSnapshot
	// State is the decoded Message.State.
	State *ordering.Snapshot
}

// Download is one transfer. Its methods must be called on its loop.
type Download struct {
	// Source is the name of the orderer.
	Source string
	// IsAcknowledged reports whether the orderer has answered. It sends empty chunks while it encodes.
	IsAcknowledged bool

	loop       eventloop.Loop
	network    wire.Network
	id         uint64
	data       []byte
	retryCount int
	isReceived bool
	// done is nil once the download has ended.
	done func(Result, error)
}

// Start begins a download from source. done runs once on loop, unless Cancel is called first.
func Start(loop eventloop.Loop, network wire.Network, source string, done func(Result, error)) *Download {
	download := &Download{Source: source, loop: loop, network: network, id: loop.Random(), done: done}
	download.requestChunk()
	eventloop.Repeat(loop, retryInterval, download.retryRequest)
	return download
}

// Cancel ends the download.
func (d *Download) Cancel() { d.done = nil }

// HandleChunk takes the next chunk, and ignores any other.
func (d *Download) HandleChunk(chunk *wire.ChainSnapshotChunk) {
	if d.done == nil || d.isReceived || chunk.GetDownloadId() != d.id || chunk.GetOffset() != uint64(len(d.data)) {
		return
	}
	if d.IsAcknowledged = true; len(chunk.GetData()) == 0 {
		return
	}
	d.data, d.retryCount = append(d.data, chunk.GetData()...), 0
	switch {
	case len(d.data) >= maxSnapshotBytes:
		d.finish(Result{}, fmt.Errorf("snapshot from %s exceeds the limit of %d bytes", d.Source, maxSnapshotBytes))
	case chunk.GetIsLast():
		d.isReceived = true
		var result Result
		var err error
		d.loop.Go(func() { result, err = Decode(d.data) }, func() { d.finish(result, err) })
	default:
		d.requestChunk()
	}
}

// Decode decodes a wire.ChainSnapshot and the state in it.
func Decode(data []byte) (Result, error) {
	message := &wire.ChainSnapshot{}
	if err := proto.Unmarshal(data, message); err != nil {
		return Result{}, fmt.Errorf("decode chain snapshot: %w", err)
	}
	state, err := ordering.DecodeSnapshot(message.GetState())
	return Result{Message: message, State: state}, err
}

func (d *Download) requestChunk() {
	d.network.Send(d.Source, &wire.ChainSnapshotRequest{DownloadId: d.id, Offset: uint64(len(d.data))})
}

func (d *Download) retryRequest() bool {
	if d.done == nil || d.isReceived {
		return false
	}
	if d.retryCount++; d.retryCount > maxRetries {
		d.finish(Result{}, fmt.Errorf("%s sent no snapshot chunk for %v", d.Source, maxRetries*retryInterval))
		return false
	}
	d.requestChunk()
	return true
}

func (d *Download) finish(result Result, err error) {
	if done := d.done; done != nil {
		d.done = nil
		done(result, err)
	}
}
