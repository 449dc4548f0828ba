package admin

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/rpc"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	maxLocationBytes = 1024
	// maxStatePartBytes limits one message of an opening state.
	maxStatePartBytes = 1 << 20
)

// BackupService implements pollard.v1.BackupService. The gateway authorizes its calls.
type BackupService struct {
	Admin *Service
	// ListEntries is the method of *follower.Follower.
	ListEntries func(from block.Height, limit int, withProofs bool, done func([]follower.ChainRecord, error))
	LoadGenesis func(block.ShardID) (*ledger.State, error)
}

// Register adds the service's methods to server.
func (s *BackupService) Register(server *connect.Server) {
	pollardv1connect.RegisterBackupServiceHandler(server, s)
}

// GetBackupSettings implements pollard.v1.BackupService.
func (s *BackupService) GetBackupSettings(ctx context.Context, _ *pollardv1.GetBackupSettingsRequest) (*pollardv1.GetBackupSettingsResponse, error) {
	view, err := s.Admin.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	config := view.Config
	return &pollardv1.GetBackupSettingsResponse{
		ConfigVersion: config.GetVersion(), ProofIterations: config.GetProofIterations(), ProofTimeMicros: config.GetProofTimeMicros(),
		MaxBlocksPerProof: config.GetMaxBlocksPerProof(), ArchiveLocation: config.GetArchiveLocation(), ArchivedHeight: config.GetArchivedHeight(),
	}, nil
}

// ReadOpeningState implements pollard.v1.BackupService.
func (s *BackupService) ReadOpeningState(_ context.Context, request *pollardv1.ReadOpeningStateRequest,
	stream pollardv1connect.BackupServiceReadOpeningStateServerStream,
) error {
	if shardCount := len(s.Admin.chain.View().Shards); int(request.GetShard()) >= shardCount {
		return connect.Errorf(connect.CodeInvalidArgument, "shard is %d, expected 0 to %d", request.GetShard(), shardCount-1)
	}
	state, err := s.LoadGenesis(block.ShardID(request.GetShard()))
	if err == nil {
		_, err = state.WriteTo(stateWriter{stream})
	}
	return err
}

type stateWriter struct {
	stream pollardv1connect.BackupServiceReadOpeningStateServerStream
}

func (w stateWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, maxStatePartBytes) {
		if err := w.stream.Send(&pollardv1.ReadOpeningStateResponse{Data: part}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// SetArchive implements pollard.v1.BackupService.
func (s *BackupService) SetArchive(ctx context.Context, request *pollardv1.SetArchiveRequest) (*pollardv1.SetArchiveResponse, error) {
	if size := len(request.GetLocation()); size == 0 || size > maxLocationBytes {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "location has %d bytes, expected 1 to %d", size, maxLocationBytes)
	}
	view, err := s.Admin.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	height := block.Height(request.GetHeight())
	if height == 0 || height > view.Height {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "height is %d, expected 1 to %d", height, view.Height)
	}
	records, err := rpc.Await(ctx, func(done func([]follower.ChainRecord, error)) { s.ListEntries(height, 1, false, done) })
	if err != nil {
		return nil, err
	}
	if len(records) != 1 || records[0].Entry.ChainHash.String() != request.GetChainHash() {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "chainHash %.64q is not the cluster's at height %d", request.GetChainHash(), height)
	}
	_, err = s.Admin.changeConfig(ctx, "set archive", func(config *wire.Config) error {
		if request.GetHeight() < config.GetArchivedHeight() {
			return connect.Errorf(connect.CodeFailedPrecondition, "height %d is below the archived height of %d", height, config.GetArchivedHeight())
		}
		config.ArchiveLocation, config.ArchivedHeight = request.GetLocation(), request.GetHeight()
		return nil
	})
	return new(pollardv1.SetArchiveResponse), err
}
