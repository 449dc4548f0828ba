// Package referenceload implements `pollard account load-references`. A reference is bound for ever, so a load checks the whole
// file against itself and against the ledger before its first write.
package referenceload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/genesis"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxOpenBatches keeps about 60,000 references waiting for their blocks.
const maxOpenBatches = 8

// maxRepeatedStateReads is the number of answers with NeedsImport, by nodes that gave it before, after which no node is assumed to
// have the table. The retries last for about half a second, in which the client connects to the other nodes.
const maxRepeatedStateReads = 10

var errLacksTable = connect.NewError(connect.CodeUnavailable, "this node lacks the table of imported references")

// Cluster is the part of *client.Client that a Loader uses.
type Cluster interface {
	Call(ctx context.Context, request func(context.Context, *connect.Client) error) error
}

// Loader loads references into one ledger.
type Loader struct {
	Cluster  Cluster
	Genesis  *wire.Genesis
	Progress io.Writer
	// Timeout limits one request with its retries.
	Timeout time.Duration

	// requiresImport is set once a node has had the imported references. A node without them then gets no row, since it would
	// accept the imported reference of another account.
	requiresImport bool
}

type service = pollardv1connect.LedgerServiceClient

// callCluster sets a deadline, without which Call retries for as long as each attempt outlasts the client's timeout.
func (l *Loader) callCluster(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	return l.Cluster.Call(ctx, request)
}

// callMethod retries on other nodes, also if a node's release lacks method.
func callMethod[Request, Response any](ctx context.Context, l *Loader,
	method func(service, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	err = l.callCluster(ctx, func(ctx context.Context, connection *connect.Client) (err error) {
		response, err = method(pollardv1connect.NewLedgerServiceClient(connection), ctx, request)
		return mapUnimplemented(err)
	})
	return response, err
}

func mapUnimplemented(err error) error {
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return connect.NewError(connect.CodeUnavailable, "the release of this node cannot check references: restart a node on this release")
	}
	return err
}

// callWithRows is callMethod, and skips the nodes that requiresImport excludes.
func callWithRows[Request, Response any](ctx context.Context, l *Loader,
	method func(service, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	if !l.requiresImport {
		return callMethod(ctx, l, method, request)
	}
	return callMethod(ctx, l, func(node service, ctx context.Context, request *Request) (*Response, error) {
		state, err := node.CheckReferences(ctx, new(pollardv1.CheckReferencesRequest))
		if err != nil {
			return nil, err
		}
		if state.GetNeedsImport() {
			return nil, errLacksTable
		}
		return method(node, ctx, request)
	}, request)
}

// Load gives each account in a CSV file its reference, and returns the number of rows. If the file is the account map of the
// import, it also completes that import and upgrades the references.
func (l *Loader) Load(ctx context.Context, source io.Reader) (rowCount int, _ error) {
	rows, err := readRows(source)
	var state *pollardv1.CheckReferencesResponse
	if err == nil {
		state, err = l.checkFile(ctx, rows)
	}
	if err != nil {
		return 0, fmt.Errorf("nothing was loaded: %w", err)
	}
	if err := l.loadRows(ctx, rows); err != nil {
		return 0, fmt.Errorf("some rows may have been loaded, and a repeated load skips those: %w", err)
	}
	if state.GetNeedsImport() {
		if _, err := callMethod(ctx, l, service.LoadReferences, &pollardv1.LoadReferencesRequest{Complete: true}); err != nil {
			return 0, err
		}
	}
	// A node of the previous release reserves the NFC form of an unnormalized row only once the import is complete.
	if err := l.loadRows(ctx, listUnnormalized(rows)); err != nil {
		return 0, err
	}
	if importedCount := l.countImported(); state.GetNeedsUpgrade() && importedCount > 0 && l.countCovered(rows, state) == importedCount {
		return len(rows), l.upgradeReservations(ctx)
	}
	return len(rows), nil
}

// checkFile sets each row's isNamed and isNotImported, and returns the state of the ledger.
func (l *Loader) checkFile(ctx context.Context, rows []row) (*pollardv1.CheckReferencesResponse, error) {
	state, err := l.readState(ctx)
	if err == nil {
		err = forEachBatch(ctx, rows, l.checkBatch)
	}
	if err == nil {
		err = checkDuplicates(rows)
	}
	if err != nil || !state.GetNeedsImport() {
		return state, err
	}
	// An imported reference that is missing would get a second account.
	if coveredCount, importedCount := l.countCovered(rows, state), l.countImported(); coveredCount < importedCount {
		return nil, fmt.Errorf("the file has references for %d of the %d imported accounts: unique references need the whole account-ids.csv first",
			coveredCount, importedCount)
	}
	if !genesis.MayBeAccountMap(l.Genesis, iterateRows(rows)) {
		return nil, errors.New("the file gives the imported accounts other references than the import did: unique references need the unchanged account-ids.csv first")
	}
	return state, nil
}

// readState prefers a node that has the imported references, and sets requiresImport. Only if there is none may a file
// complete the import, since a genesis from before cluster version 6 does not show whether its references are the imported ones.
func (l *Loader) readState(ctx context.Context) (state *pollardv1.CheckReferencesResponse, err error) {
	hasAnswered, answerCount := make(map[*connect.Client]bool), 0
	err = l.callCluster(ctx, func(ctx context.Context, connection *connect.Client) (err error) {
		state, err = pollardv1connect.NewLedgerServiceClient(connection).CheckReferences(ctx, new(pollardv1.CheckReferencesRequest))
		if err != nil || !state.GetNeedsImport() {
			return mapUnimplemented(err)
		}
		hasAnswered[connection] = true
		answerCount++
		if answerCount-len(hasAnswered) < maxRepeatedStateReads {
			return errLacksTable
		}
		return nil
	})
	l.requiresImport = l.countImported() > 0 && !state.GetNeedsImport()
	return state, err
}

func (l *Loader) checkBatch(ctx context.Context, batch []row) error {
	response, err := callWithRows(ctx, l, service.CheckReferences, &pollardv1.CheckReferencesRequest{References: encodeRows(batch)})
	if err := checkResponse(batch, response.GetIds(), err); err != nil {
		return err
	}
	for index := range batch {
		if slices.Contains(response.GetConflicts(), uint32(index)) {
			return batch[index].newConflictError(response.GetIds()[index])
		}
		batch[index].isNamed = response.GetIds()[index] == batch[index].account
		_, batch[index].isNotImported = slices.BinarySearch(response.GetNotImported(), uint32(index))
	}
	return nil
}

func (l *Loader) loadRows(ctx context.Context, rows []row) error {
	return forEachBatch(ctx, rows, func(ctx context.Context, batch []row) error {
		response, err := callWithRows(ctx, l, service.LoadReferences, &pollardv1.LoadReferencesRequest{References: encodeRows(batch)})
		if err := checkResponse(batch, response.GetIds(), err); err != nil {
			return err
		}
		for index, owner := range response.GetIds() {
			if owner != batch[index].account { // Another call has taken it since the check.
				return batch[index].newConflictError(owner)
			}
		}
		return nil
	})
}

// checkResponse replaces the index of an element in a node's error with the line of its row.
func checkResponse(batch []row, ids []uint64, err error) error {
	if failure, hasFailed := errors.AsType[*connect.Error](err); hasFailed {
		var index int
		if _, scanErr := fmt.Sscanf(failure.Message(), "references[%d]:", &index); scanErr == nil && index >= 0 && index < len(batch) {
			return fmt.Errorf("line %d: %w", batch[index].line, err)
		}
	}
	if err == nil && len(ids) != len(batch) {
		return fmt.Errorf("the node answered with %d accounts, expected %d", len(ids), len(batch))
	}
	return err
}

func (r *row) newConflictError(owner uint64) error {
	if owner == 0 {
		return fmt.Errorf("line %d: an unfinished creation has reserved reference %q, so it cannot name account %d", r.line, r.reference, r.account)
	}
	return fmt.Errorf("line %d: reference %q names account %d, so it cannot name account %d", r.line, r.reference, owner, r.account)
}

func forEachBatch(parent context.Context, rows []row, visit func(context.Context, []row) error) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(maxOpenBatches)
	for batch := range slices.Chunk(rows, client.MaxBatchSize) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return visit(ctx, batch)
		})
	}
	return group.Wait()
}

func iterateRows(rows []row) iter.Seq2[string, block.AccountID] {
	return func(yield func(string, block.AccountID) bool) {
		for _, current := range rows {
			if !yield(current.reference, block.AccountID(current.account)) {
				return
			}
		}
	}
}

func encodeRows(rows []row) []*pollardv1.AccountReference {
	elements := make([]*pollardv1.AccountReference, len(rows))
	for index := range rows {
		elements[index] = &pollardv1.AccountReference{Reference: rows[index].reference, Account: rows[index].account}
	}
	return elements
}

func listUnnormalized(rows []row) (unnormalized []row) {
	for _, current := range rows {
		if reference.IsUnnormalized(current.reference) {
			unnormalized = append(unnormalized, current)
		}
	}
	return unnormalized
}

// countImported returns the number of accounts in an imported genesis, and 0 for any other.
func (l *Loader) countImported() uint64 {
	if l.Genesis.GetUniformBalance() != 0 {
		return 0
	}
	return genesis.CountAccounts(l.Genesis)
}

// countCovered returns the number of imported accounts whose imported references may be among rows. Once the ledger has those
// references, a row with another one does not count, even if an earlier load has bound it.
func (l *Loader) countCovered(rows []row, state *pollardv1.CheckReferencesResponse) (count uint64) {
	shards := l.Genesis.GetShards()
	isCovered := make([][]bool, len(shards))
	for shard := range shards {
		isCovered[shard] = make([]bool, shards[shard].GetAccountCount())
	}
	for _, current := range rows {
		account := block.AccountID(current.account)
		covered, index := isCovered[account.Shard(len(shards))], account.Index(len(shards))
		if index < uint64(len(covered)) && !covered[index] && (current.isNamed && !current.isNotImported || state.GetNeedsImport()) {
			covered[index] = true
			count++
		}
	}
	return count
}
