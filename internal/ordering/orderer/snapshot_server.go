package orderer

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	uploadIdleTimeout = 2 * time.Second
	// logBytesPerSnapshotByte allows for the memory of applied entries, and for the credits that a node does not receive.
	logBytesPerSnapshotByte = 8
	maxSnapshotLogBytes     = 1 << 30
)

// snapshotServer sends the current state to nodes and orderers that lack log entries.
type snapshotServer struct {
	*environment
	applier *applier
	// checkExposedState runs done unless the chain contradicts what node has exposed.
	checkExposedState func(node string, exposed *wire.ExposedState, done func())
	// An upload's data is nil until the snapshot is encoded.
	uploads *chunked.Uploads[*[]byte]
}

// continueUpload reports whether request belongs to an upload.
func (s *snapshotServer) continueUpload(from wire.Peer, request *wire.ChainSnapshotRequest) bool {
	data, exists := s.uploads.Renew(from.Name, request.GetDownloadId())
	if exists {
		s.applier.history.extendCatchUp(s.tickCount)
		s.sendChunk(from.Name, request, *data)
	}
	return exists
}

func (s *snapshotServer) startUpload(from wire.Peer, request *wire.ChainSnapshotRequest) {
	data, state := new([]byte), s.applier.state
	s.uploads.Add(from.Name, request.GetDownloadId(), data)
	s.sendChunk(from.Name, request, nil)
	encode := s.applier.captureCheckpoint(func(shard block.ShardID) bool {
		return from.Role != wire.RoleNode || request.GetNeedsEveryInbox() || chain.HostsShard(state.Config, shard, from.Name)
	})
	s.checkExposedState(from.Name, request.GetExposed(), func() { s.encodeUpload(from, request, data, encode) })
}

// encodeUpload fills data and sends its first chunk.
func (s *snapshotServer) encodeUpload(from wire.Peer, request *wire.ChainSnapshotRequest, data *[]byte, encode func() *wire.ChainSnapshot) {
	var encoded []byte
	s.runOffLoop(func() (err error) {
		if encoded, err = proto.Marshal(encode()); err != nil {
			return fmt.Errorf("encode a snapshot for %s: %w", from.Name, err)
		}
		return nil
	}, func() {
		*data = encoded
		s.applier.history.minByteCount = min(logBytesPerSnapshotByte*len(encoded), maxSnapshotLogBytes)
		s.sendChunk(from.Name, &wire.ChainSnapshotRequest{DownloadId: request.GetDownloadId()}, encoded)
	})
}

// sendChunk only acknowledges the request while data is nil.
func (s *snapshotServer) sendChunk(recipient string, request *wire.ChainSnapshotRequest, data []byte) {
	chunk := &wire.ChainSnapshotChunk{DownloadId: request.GetDownloadId(), Offset: request.GetOffset()}
	if data == nil {
		s.network.Send(recipient, chunk)
		return
	}
	chunk.ProbeNumber = request.GetProbeNumber()
	if chunk.GetProbeNumber() == 0 {
		rest := data[min(request.GetOffset(), uint64(len(data))):]
		size := min(len(rest), s.tuning.SnapshotChunkBytes)
		chunk.Data, chunk.IsLast = rest[:size], size == len(rest)
	}
	s.network.SendBulk(recipient, chunk)
}
