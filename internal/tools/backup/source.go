package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/audit"
)

// maxTableRefusals is the number of attempts after which a run takes it that no node has the table of imported references.
const maxTableRefusals = 10

// optionalLookupTimeout limits the check for a complete load if its result only selects a warning.
const optionalLookupTimeout = 5 * time.Second

// Cluster is the part of *client.Client that a backup uses.
type Cluster interface {
	audit.BlockSource
	Call(ctx context.Context, request func(context.Context, *connect.Client) error) error
}

// services joins the generated clients. Its method expressions are the arguments of callMethod.
type services struct {
	pollardv1connect.LedgerServiceClient
	pollardv1connect.BackupServiceClient
}

func callMethod[Request, Response any](ctx context.Context, cluster Cluster,
	method func(services, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = cluster.Call(ctx, func(ctx context.Context, connection *connect.Client) (err error) {
		clients := services{pollardv1connect.NewLedgerServiceClient(connection), pollardv1connect.NewBackupServiceClient(connection)}
		response, err = method(clients, ctx, request)
		return err
	})
	return response, err
}

func (s services) fetchChainHash(ctx context.Context, height block.Height) (string, error) {
	chain, err := s.GetChain(ctx, &pollardv1.GetChainRequest{Height: new(uint64(height))})
	return chain.GetChainHash(), err
}

func (s services) fetchOpeningState(ctx context.Context, shard block.ShardID) ([]byte, error) {
	stream, err := s.ReadOpeningState(ctx, &pollardv1.ReadOpeningStateRequest{Shard: uint32(shard)})
	if err != nil {
		return nil, err
	}
	return joinParts(stream)
}

func (s services) fetchChainState(ctx context.Context, request *pollardv1.ReadChainStateRequest) ([]byte, error) {
	stream, err := s.ReadChainState(ctx, request)
	if err != nil {
		return nil, err
	}
	return joinParts(stream)
}

// joinParts returns the data of all responses of stream, and closes it.
func joinParts[Part interface{ GetData() []byte }](stream interface {
	Receive() (Part, error)
	Close() error
},
) (data []byte, _ error) {
	defer func() { _ = stream.Close() }()
	for {
		part, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return data, nil
		}
		if err != nil {
			return nil, err
		}
		data = append(data, part.GetData()...)
	}
}

// newReferenceReader returns the ReadReferences of a location.OriginSource. A node without the table answers as if that had
// ended, so other nodes are asked. No node has one after an import by a release before format 3.
func (r *run) newReferenceReader(ctx context.Context) func(part int) ([]byte, error) {
	fetchPart := func(s services, ctx context.Context, part int) ([]byte, error) {
		response, err := s.ReadImportedReferences(ctx, &pollardv1.ReadImportedReferencesRequest{Part: uint32(part)})
		data := response.GetData()
		if err == nil && len(data) == 0 && part > 0 {
			response, err = s.ReadImportedReferences(ctx, new(pollardv1.ReadImportedReferencesRequest))
		}
		if err != nil || len(response.GetData()) > 0 {
			return data, err
		}
		r.tableRefusalCount++
		if part == 0 && r.tableRefusalCount >= maxTableRefusals {
			return nil, nil
		}
		return nil, connect.NewError(connect.CodeUnavailable, "this node lacks the table of imported references")
	}
	return func(part int) ([]byte, error) { return callMethod(ctx, r.Cluster, fetchPart, part) }
}

// LacksReferences reports whether the backup is of an imported ledger, and has no table of imported references.
func (r *Result) LacksReferences(ctx context.Context) (bool, error) {
	genesis, err := r.ReadGenesis(ctx)
	if err != nil || genesis.GetUniformBalance() != 0 {
		return false, err
	}
	parts, err := r.ListReferenceParts(ctx)
	return err == nil && len(parts) == 0, err
}

// CheckReferencesLoaded is for a backup that LacksReferences. It returns an error if the import wrote a table, and no complete
// load has recorded the references in blocks. isLoaded is true if a node has confirmed such a load.
func (r *Result) CheckReferencesLoaded(ctx context.Context, cluster Cluster) (isLoaded bool, _ error) {
	hasTable, err := r.hasImportWithTable(ctx)
	if err != nil {
		return false, err
	}
	if !hasTable {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, optionalLookupTimeout)
		defer cancel()
	}
	isLoaded, err = callMethod(ctx, cluster, services.isLoadComplete, new(pollardv1.ReadImportedReferencesRequest))
	if !hasTable {
		return isLoaded, nil // The backup is complete even if the lookup has failed.
	}
	if err != nil {
		return false, fmt.Errorf("%s holds height %d without the table of imported references; check for a complete load: %w", r.Objects(), r.Height, err)
	} else if !isLoaded {
		return false, fmt.Errorf("%s holds every block up to height %d, but is incomplete: no node that answered has the table of imported references. "+
			"Repeat the command while a node with balances/references runs or, if no node has that file, "+
			"after 'pollard account load-references account-ids.csv'", r.Objects(), r.Height)
	}
	return true, nil
}

// hasImportWithTable reports whether the first block has a cluster version. Format 3 introduced both that and the table.
// At height 0 nothing shows the format, since the API omits the configuration of the genesis, so a table is required.
func (r *Result) hasImportWithTable(ctx context.Context) (bool, error) {
	for raw, err := range r.ReadBlocks(ctx, 1, min(r.Height, 1)) {
		if err != nil {
			return false, err
		}
		record, err := location.DecodeRecord(raw)
		return record.GetConfig().GetActiveVersion() != 0, err
	}
	return true, nil
}

// isLoadComplete reports whether this node finds imported references without a table. tableRequest is for its first part.
func (s services) isLoadComplete(ctx context.Context, tableRequest *pollardv1.ReadImportedReferencesRequest) (bool, error) {
	if table, err := s.ReadImportedReferences(ctx, tableRequest); err != nil || len(table.GetData()) > 0 {
		return false, err
	}
	_, err := s.FindAccounts(ctx, &pollardv1.FindAccountsRequest{References: []string{"any"}})
	if err != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return false, nil
	}
	return err == nil, err
}

// iterateBlocks yields the cluster's unverified blocks from height first to last. An error ends the sequence.
func iterateBlocks(ctx context.Context, cluster Cluster, first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
	return func(yield func(*pollardv1.RawBlock, error) bool) {
		for batch, err := range audit.IterateBlocks(ctx, cluster, uint64(first), uint64(last)) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(nil, err)
				return
			}
			for _, raw := range batch {
				if !yield(raw, nil) {
					return
				}
			}
		}
	}
}
