package references

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

var errNeedsImport = connect.NewError(connect.CodeFailedPrecondition,
	"this node lacks the references of the imported accounts, so it cannot tell whether a reference is free: "+
		"copy balances/references from another node's config directory and restart it or, if no node has that file, run 'pollard account load-references account-ids.csv' once")

// UpgradeWithoutImport is the remedy in the obstacle of a ledger without an import. It needs no file, so a command can run it.
const UpgradeWithoutImport = "run 'pollard account load-references' once"

// CheckAnswerable returns an error if one of texts may name an account although a lookup finds none.
func (d *Directory) CheckAnswerable(ctx context.Context, texts []string) error {
	if needsImport, err := d.NeedsImport(ctx); err != nil {
		return err
	} else if needsImport {
		return errNeedsImport
	}
	if err := d.confirmTableHash(ctx); err != nil {
		return err
	}
	// An upgrade reaches version 5 only with the marker. A restore of an earlier backup starts in it without.
	if chain.GetActiveVersion(d.ledger.Chain.View().Config) < version.V5 || !slices.ContainsFunc(texts, reference.MayHaveOtherForms) {
		return nil
	}
	if needsUpgrade, err := d.NeedsUpgrade(ctx); err != nil || !needsUpgrade {
		return err
	}
	lookups, _, err := d.lookUp(ctx, texts)
	if err != nil {
		return err
	}
	for index, lookup := range lookups {
		if !lookup.Binding.IsReserved && reference.MayHaveOtherForms(texts[index]) {
			return connect.Errorf(connect.CodeFailedPrecondition, "this node cannot tell whether reference %q is free, since %s", texts[index], d.describeUpgrade())
		}
	}
	return nil
}

// confirmTableHash lets the node learn the configuration's hash of its table, which a view from before cluster version 6 lacks.
func (d *Directory) confirmTableHash(ctx context.Context) error {
	if d.ledger.Imported == nil || len(d.ledger.Node.Genesis().GetReferencesHash()) > 0 || chain.GetActiveVersion(d.ledger.Chain.View().Config) >= version.V6 {
		return nil
	}
	_, err := d.ledger.ReadCurrentHeight(ctx)
	return err
}

// FindUpgradeObstacle returns what the operator must do before cluster version 5, or "".
func (d *Directory) FindUpgradeObstacle(ctx context.Context) (string, error) {
	// Such a ledger serves no unique reference in either version.
	if needsImport, err := d.NeedsImport(ctx); err != nil || needsImport {
		return "", err
	}
	if needsUpgrade, err := d.NeedsUpgrade(ctx); err != nil || !needsUpgrade {
		return "", err
	}
	return d.describeUpgrade(), nil
}

func (d *Directory) describeUpgrade() string {
	remedy := UpgradeWithoutImport
	if d.hasImport() {
		remedy = "run 'pollard account load-references account-ids.csv' once"
	}
	return fmt.Sprintf("a reference from before cluster version 4 may not be found in its other Unicode forms: %s, "+
		"or waive that with 'pollard account load-references --assume-normalized'", remedy)
}

// NeedsImport reports whether the node lacks the table of an imported genesis, and the chain lacks its references too.
func (d *Directory) NeedsImport(ctx context.Context) (bool, error) {
	if d.ledger.Imported != nil || !d.hasImport() {
		return false, nil
	}
	return d.lacksMarker(ctx, reference.NewImportMarker(d.ledger.ShardCount))
}

// NeedsUpgrade reports whether the ledger may have an unnormalized reference that only its own bytes find.
func (d *Directory) NeedsUpgrade(ctx context.Context) (bool, error) {
	if d.isUpgraded.Load() {
		return false, nil
	}
	needsUpgrade, err := d.predatesVersion4(ctx)
	if err == nil && needsUpgrade {
		needsUpgrade, err = d.lacksMarker(ctx, reference.NewUpgradeMarker(d.ledger.ShardCount))
	}
	if err == nil && !needsUpgrade {
		d.isUpgraded.Store(true)
	}
	return needsUpgrade, err
}

// MayPredateVersion4 is false if the cluster began in cluster version 4 or later. A restored cluster has a new genesis
// configuration, and the data of its backup.
func (d *Directory) MayPredateVersion4() bool {
	return chain.GetActiveVersion(d.ledger.Node.Genesis().GetConfig()) < version.V4 || d.ledger.GetGeneration() != 0
}

// predatesVersion4 is MayPredateVersion4, and for a restored cluster goes by the format of the first block.
func (d *Directory) predatesVersion4(ctx context.Context) (bool, error) {
	config := d.ledger.Chain.View().Config
	switch generations := config.GetGenerations(); {
	case len(generations) == 0 || config.GetFirstVersion4Height() != 0:
		return d.MayPredateVersion4(), nil
	case generations[0].GetParentHeight() == 0:
		return d.hasImport(), nil
	}
	records, err := rpc.Await(ctx, func(done func([]client.ChainRecord, error)) { d.ledger.Chain.ListEntries(1, 1, false, done) })
	if err != nil || len(records) == 0 {
		return false, connect.Errorf(connect.CodeUnavailable, "read the format of the first block: %v", err)
	}
	return records[0].Entry.Header.Format < block.Format4, nil
}

func (d *Directory) hasImport() bool { return d.ledger.Node.Genesis().GetUniformBalance() == 0 }

func (d *Directory) lacksMarker(ctx context.Context, marker block.Operation) (bool, error) {
	height, err := d.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return false, err
	}
	recorded, err := d.ledger.ReadOperations(ctx, height, []backend.ShardKey{{Key: marker.Key(), Shard: marker.Details.Shard}})
	return recorded[0] == nil || recorded[0].Kind != marker.Kind, err
}
