// Package chainsnapshot downloads a snapshot of the ordering state from an orderer, in chunks. Nodes
// and lagging orderers both use it.
package chainsnapshot

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	retryInterval = 100 * time.Millisecond
	// chunkTimeout includes the encoding of the snapshot.
	chunkTimeout     = 5 * time.Second
	maxSnapshotBytes = 2 << 30
)

// Result is a downloaded snapshot.
type Result struct {
	Message *wire.ChainSnapshot
	// State is the decoded Message.State.
	State *chain.Snapshot
}

// Download is one transfer. Its methods must be called on its loop.
type Download struct {
	// Source is the name of the orderer.
	Source string
	// IsAcknowledged reports whether the orderer has answered. It sends empty chunks while it encodes.
	IsAcknowledged bool

	loop   eventloop.Loop
	timer  *detector.ProgressTimer
	chunks *chunked.Download[uint64]
	data   []byte
	// done is nil once the download has ended.
	done func(Result, error)
}

// Start begins a download from source. done runs once on loop, unless Cancel is called first. The caller passes
// the same timer to each of its downloads. exposed is nil for an orderer, and for a node that has recorded none.
func Start(loop eventloop.Loop, network wire.Network, source string, exposed *wire.ExposedState, timer *detector.ProgressTimer, done func(Result, error)) *Download {
	return startDownload(loop, network, source, &wire.ChainSnapshotRequest{Exposed: exposed}, timer, done)
}

// StartWithEveryInbox is Start for a node that also needs the inboxes of the shards that it does not host.
func StartWithEveryInbox(loop eventloop.Loop, network wire.Network, source string, exposed *wire.ExposedState, done func(Result, error)) *Download {
	return startDownload(loop, network, source, &wire.ChainSnapshotRequest{Exposed: exposed, NeedsEveryInbox: true}, new(detector.ProgressTimer), done)
}

// startDownload completes a copy of template for each chunk.
func startDownload(loop eventloop.Loop, network wire.Network, source string, template *wire.ChainSnapshotRequest, timer *detector.ProgressTimer, done func(Result, error)) *Download {
	d := &Download{Source: source, loop: loop, timer: timer, done: done}
	d.chunks = chunked.StartDownload(chunked.DownloadOptions[uint64]{
		Loop: loop, RetryInterval: retryInterval, Timeout: chunkTimeout, Timer: timer,
		RequestChunk: func(id, offset, probeNumber uint64) {
			request := proto.CloneOf(template)
			request.DownloadId, request.Offset, request.ProbeNumber = id, offset, probeNumber
			network.Send(source, request)
		},
		OnTimeout: func() { d.finish(Result{}, fmt.Errorf("a snapshot chunk from %s timed out", source)) },
	})
	return d
}

// Cancel ends the download.
func (d *Download) Cancel() {
	d.done = nil
	d.chunks.Cancel()
}

// HandleChunk takes the next chunk, and ignores any other.
func (d *Download) HandleChunk(chunk *wire.ChainSnapshotChunk) {
	d.IsAcknowledged = d.IsAcknowledged || d.chunks.IsExpected(chunk.GetDownloadId(), chunk.GetOffset())
	d.chunks.HandleProbeReply(chunk.GetDownloadId(), chunk.GetProbeNumber())
	if len(chunk.GetData()) == 0 || !d.chunks.AcceptChunk(chunk.GetDownloadId(), chunk.GetOffset()) {
		return
	}
	d.data = append(d.data, chunk.GetData()...)
	switch {
	case len(d.data) >= maxSnapshotBytes:
		d.finish(Result{}, fmt.Errorf("snapshot from %s exceeds the limit of %d bytes", d.Source, maxSnapshotBytes))
	case chunk.GetIsLast():
		d.timer.Reset()
		var result Result
		var err error
		d.loop.Go(func() { result, err = Decode(d.data) }, func() { d.finish(result, err) })
	default:
		d.chunks.RequestNext(uint64(len(d.data)))
	}
}

// Decode decodes a wire.ChainSnapshot and the state in it.
func Decode(data []byte) (Result, error) {
	message := &wire.ChainSnapshot{}
	if err := proto.Unmarshal(data, message); err != nil {
		return Result{}, fmt.Errorf("decode chain snapshot: %w", err)
	}
	state, err := chain.DecodeSnapshot(message.GetState())
	return Result{Message: message, State: state}, err
}

func (d *Download) finish(result Result, err error) {
	if done := d.done; done != nil {
		d.done = nil
		done(result, err)
	}
}
