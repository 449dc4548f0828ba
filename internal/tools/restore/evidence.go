package restore

import (
	"context"
	"errors"

	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

// reading says what a node or a location has told the restore. Its zero value is the one that allows the least.
type reading int

const (
	// readingFailed means that a location has not answered or was read only in part, or that a node runs without knowing its height.
	readingFailed reading = iota
	// readingAbsent means that a location holds nothing of this chain. It may be lost, or only unmounted.
	readingAbsent
	readingKnown
)

// witness is a node or a location of the old cluster that is not among the restore's sources.
type witness struct {
	// name is a node's endpoint or a location.
	name    string
	reading reading
	// cause is set unless reading is readingKnown.
	cause error
	// generation has reached finalHeight, and lastGeneration is the last one known to have been created. All are only lower bounds
	// unless reading is readingKnown.
	generation, lastGeneration block.Generation
	finalHeight                block.Height
	// isWritable is only for a node, whose cluster then takes payments.
	isWritable bool
	// isSuperseded is only for a location, from which the cluster has since moved to the restore's source.
	isSuperseded bool
	// discarded is only for a location. It has the blocks that a recovery has discarded, but whose originals the restore has.
	discarded location.Substitutions
}

// evidence is all that a writable restore knows before its first irreversible step.
type evidence struct {
	// height is the restored one, and sourceGeneration the greatest generation whose data the sources have.
	height           block.Height
	sourceGeneration block.Generation
	// final is the greatest height that the sources know to be final.
	final survivors.FinalHeight
	// isSealed means that the sources have the sealed chain's last block.
	isSealed bool
	// unconfirmed starts at the first restored block that a later ordering leader may have replaced. Its Height is 0 if there is none.
	unconfirmed survivors.FinalHeight
	// undecidedCount counts the surviving operations of which no source shows whether they were ordered.
	undecidedCount int
	// nodes has those that have answered. That the others have ended is the operator's assertion, or follows from the seal.
	nodes, locations []witness
}

// gatherEvidence follows the replay. It stops no cluster.
func (r *restorer) gatherEvidence(ctx context.Context, history *survivors.History) (found evidence, err error) {
	found = evidence{
		height: r.Height, sourceGeneration: max(r.state.Generation(), r.getSourceGeneration()), final: history.Final, isSealed: history.IsSealed,
	}
	if r.Height >= history.Unconfirmed.Height {
		found.unconfirmed = history.Unconfirmed
	}
	if r.Height < r.heightLimit {
		if found.undecidedCount, err = history.CountUndecidedOperations(ctx, &r.state.View); err != nil {
			return found, err
		}
	}
	if found.nodes, err = r.askOldNodes(ctx); err != nil {
		return found, err
	}
	found.locations = r.readRecordedLocations(ctx)
	return found, context.Cause(ctx)
}

// askOldNodes asks at every address that a source records.
func (r *restorer) askOldNodes(ctx context.Context) (nodes []witness, _ error) {
	endpoints := liveness.ListEndpoints(r.state.Config)
	for _, config := range r.sourceConfigs {
		endpoints = append(endpoints, liveness.ListEndpoints(config)...)
	}
	if r.Head != nil {
		endpoints = append(endpoints, r.Head.Endpoints...)
		// The nodes may have moved after the restored height.
		if recent, err := r.Head.ReadChainState(ctx, r.Head.ChainState); err == nil {
			endpoints = append(endpoints, liveness.ListEndpoints(recent.Config)...)
		} else if !errors.Is(err, location.ErrDamaged) {
			return nil, err
		}
	}
	askNodes := r.AskNodes
	if askNodes == nil {
		askNodes = liveness.AskNodes
	}
	for _, answer := range askNodes(ctx, endpoints, r.state.ChainID.String()) {
		node := witness{name: answer.Endpoint, isWritable: answer.IsWritable}
		switch progress := answer.Progress; {
		case progress == nil: // An earlier release answers only while it is writable.
		case progress.Generation == block.ReadOnlyGeneration:
			continue
		case progress.Height == nil:
			node.generation, node.cause = progress.Generation, errors.New("it runs without the orderers")
		default:
			node.reading, node.generation, node.finalHeight = readingKnown, progress.Generation, *progress.Height
		}
		node.lastGeneration = node.generation
		nodes = append(nodes, node)
	}
	return nodes, nil
}
