package node

import (
	"context"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/uploader"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// uploaderCaller is the name under which the upload shares the replicas' disks with the tokens.
const uploaderCaller = "history upload"

// uploadedShards implements uploader.Shards.
type uploadedShards struct{ *Node }

// shardLocation is the stores' access to the location. They write only the objects of snapshots, which yield to the blocks.
type shardLocation struct {
	*location.Reader
	node *Node
}

func (l shardLocation) WriteObject(ctx context.Context, prefix string, data []byte) (string, error) {
	if err := l.node.uploader.WaitForExportTurn(ctx); err != nil {
		return "", err
	}
	return l.Reader.WriteObject(ctx, prefix, data)
}

func (n *Node) newUploader() *uploader.Service {
	options := &n.options
	return uploader.New(uploader.Options{
		Name: options.Name, Loop: options.Runtime.NewLoop("history"), Network: n.network, Chain: n.ordering, Shards: uploadedShards{n},
		Reader: n.location, Logger: options.Logger, Metrics: options.Metrics,
		Origin: location.OriginSource{Genesis: options.Genesis, ReadReferences: options.ReadReferences, LoadState: options.LoadGenesis},
	})
}

func (n uploadedShards) ReadBodies(shard block.ShardID, height block.Height, bodies *wire.BodiesQuery, timeout time.Duration, done func([][]byte, error)) {
	request := &wire.ShardQuery{Query: &wire.ShardQuery_Bodies{Bodies: bodies}}
	// The bodies of a step queue on the node's link. An early hedge would repeat them, from another region.
	options := query.Options{Timeout: timeout, WorkTime: timeout / 4, Caller: uploaderCaller}
	n.Query(shard, height, request, options, func(answer *wire.ShardAnswer, err error) {
		done(answer.GetBodies(), err)
	})
}

func (n uploadedShards) ExportSnapshot(request *wire.ShardSnapshotRequest, done func(*wire.ShardSnapshot, error)) {
	h := n.hosts[request.GetShardId()]
	h.Post(func() {
		if h.replica == nil {
			done(nil, fmt.Errorf("%s has no replica of shard %d", n.options.Name, h.shard))
		} else {
			h.replica.ExportSnapshot(block.Number(request.GetMinNumber()), request.GetPrevious(), done)
		}
	})
}

func (n uploadedShards) VerifySnapshot(ctx context.Context, reader *location.Reader, snapshot, previous *wire.ShardSnapshot) error {
	return store.VerifySnapshot(ctx, reader, chain.ComputeChainID(n.options.Genesis), snapshot, previous)
}

func (n uploadedShards) ListSnapshotObjects(ctx context.Context, reader *location.Reader, snapshot *wire.ShardSnapshot, first, last block.Height) (listed []location.RequiredObject, _ error) {
	objects, err := store.ListSnapshotObjects(ctx, reader, chain.ComputeChainID(n.options.Genesis), snapshot, first, last)
	for _, object := range objects {
		listed = append(listed, location.RequiredObject(object))
	}
	return listed, err
}

func (n *Node) createStorageReport() *wire.StorageReport {
	status := n.uploader.GetStatus()
	report := &wire.StorageReport{
		Uploader: status.Uploader, UploadedHeight: uint64(status.UploadedHeight),
		UploadLagMicros: uint64(status.UploadLag.Microseconds()), VerificationDelayMicros: uint64(status.VerificationDelay.Microseconds()),
		IsSealUploaded: status.IsSealUploaded,
	}
	if status.SuspensionCause != nil {
		report.SuspensionCause = status.SuspensionCause.Error()
	}
	if status.Err != nil {
		report.HistoryError = status.Err.Error()
	}
	report.FreeBytes, report.UsedBytesPerSecond = n.diskTrend.get()
	return report
}

// GetFenceState is that of uploader.Service.
func (n *Node) GetFenceState() (isUnchecked, hasCause bool) { return n.uploader.GetFenceState() }

// GetSuspensionCause returns what in the history location keeps this node from proposing blocks, or nil.
func (n *Node) GetSuspensionCause() error { return n.uploader.GetStatus().SuspensionCause }

// ReadColdBlock is location.Reader.ReadBlock.
func (n *Node) ReadColdBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error) {
	return n.location.ReadBlock(ctx, height)
}
