package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	maxLocationBytes = 1024
	// maxStatePartBytes limits one message of a state.
	maxStatePartBytes = 1 << 20
)

// BackupService implements pollard.v1.BackupService. The gateway authorizes its calls.
type BackupService struct {
	Admin *Service
	// ListEntries is the method of *client.Client.
	ListEntries func(from block.Height, limit int, withProofs bool, done func([]client.ChainRecord, error))
	// FetchState is that of *client.Client too.
	FetchState     func(done func(*chain.State, error))
	Genesis        *wire.Genesis
	LoadGenesis    func(block.ShardID) (*state.State, error)
	ReadReferences func(part int) ([]byte, error)
	OpenLocation   func(location string) (objectstore.Store, error)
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
	response := &pollardv1.GetBackupSettingsResponse{
		Assets:        convert.BuildAssets(chain.ListAssets(config)),
		ConfigVersion: config.GetVersion(), ProofIterations: config.GetProofIterations(), ProofTimeMicros: config.GetProofTimeMicros(),
		ClusterVersion: chain.GetActiveVersion(config), MaxBlocksPerProof: config.GetMaxBlocksPerProof(), ArchiveLocation: config.GetArchiveLocation(), ArchivedHeight: config.GetArchivedHeight(),
		VerifiedManifest: config.GetHistory().GetVerifiedManifest(), LostRanges: convert.BuildLostRanges(config.GetHistory()),
	}
	if history := config.GetHistory(); history != nil {
		retention := time.Duration(history.GetRetentionMicros()) * time.Microsecond
		response.History = &pollardv1.HistorySettings{Location: history.GetLocation(), LocalRetention: durationpb.New(retention)}
	}
	return response, nil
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

// ReadChainState implements pollard.v1.BackupService.
func (s *BackupService) ReadChainState(ctx context.Context, _ *pollardv1.ReadChainStateRequest, stream pollardv1connect.BackupServiceReadChainStateServerStream) error {
	chainState, err := s.fetchChainState(ctx)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(chainState.Encode(), maxStatePartBytes) {
		if err := stream.Send(&pollardv1.ReadChainStateResponse{Data: part}); err != nil {
			return err
		}
	}
	return nil
}

// fetchChainState returns the orderers' state in the form in which a location holds it. It has every height that was final before the call.
func (s *BackupService) fetchChainState(ctx context.Context) (*chain.State, error) {
	view, err := s.Admin.readCurrentView(ctx)
	if err != nil {
		return nil, err
	}
	if chain.GetActiveVersion(view.Config) < version.V5 {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "this needs cluster version 5: run 'pollard cluster finish-upgrade' first")
	}
	chainState, err := rpc.Await(ctx, s.FetchState)
	if err != nil {
		return nil, err
	}
	if chainState.Height < view.Height {
		return nil, connect.Errorf(connect.CodeUnavailable, "the orderer's state has height %d, expected at least %d", chainState.Height, view.Height)
	}
	chainState.PrepareReplay()
	return chainState, nil
}

// ReadImportedReferences implements pollard.v1.BackupService.
func (s *BackupService) ReadImportedReferences(_ context.Context, request *pollardv1.ReadImportedReferencesRequest) (*pollardv1.ReadImportedReferencesResponse, error) {
	data, err := s.ReadReferences(int(request.GetPart()))
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return &pollardv1.ReadImportedReferencesResponse{Data: data}, nil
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
	chainHash, err := s.readChainHash(ctx, view, height)
	if err != nil {
		return nil, err
	}
	if chainHash != request.GetChainHash() {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "chainHash %.64q is not the cluster's at height %d", request.GetChainHash(), height)
	}
	_, err = s.Admin.changeConfig(ctx, "set archive", func(config *wire.Config) error {
		if request.GetHeight() < config.GetArchivedHeight() {
			return connect.Errorf(connect.CodeFailedPrecondition, "height %d is below the archived height of %d", height, config.GetArchivedHeight())
		}
		switch history := config.GetHistory(); {
		case history == nil:
			return connect.NewError(connect.CodeFailedPrecondition,
				"the nodes delete only blocks that they can read from the history location: run 'pollard cluster set-history' on the archive first")
		case history.GetLocation() == request.GetLocation():
			history.RequestedHeight = max(history.GetRequestedHeight(), request.GetHeight())
		default:
			return connect.Errorf(connect.CodeFailedPrecondition, "the nodes read old blocks from %s, so that is the only possible archive", history.GetLocation())
		}
		return nil
	})
	return new(pollardv1.SetArchiveResponse), err
}

// readChainHash returns the chain hash at a height of view, in hexadecimal.
func (s *BackupService) readChainHash(ctx context.Context, view *chain.View, height block.Height) (string, error) {
	if height == 0 {
		return view.ChainID.String(), nil
	}
	records, err := rpc.Await(ctx, func(done func([]client.ChainRecord, error)) { s.ListEntries(height, 1, false, done) })
	if len(records) != 1 {
		return "", cmp.Or(err, client.ErrUnavailable)
	}
	return records[0].Entry.ChainHash.String(), nil
}
