package backend

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// ImportedReferences finds the accounts of an imported genesis. It returns 0 for any other reference.
type ImportedReferences interface {
	FindAccount(reference string) (block.AccountID, error)
}

var errReferencesNotLoaded = connect.NewError(connect.CodeFailedPrecondition,
	"this node lacks the references of the imported accounts, so it cannot tell whether a reference is free: "+
		"copy balances/references from another node's config directory and restart it or, if no node has that file, run 'pollard account load-references account-ids.csv' once")

// CheckReferencesLoaded returns an error unless ReadBindings covers every imported reference.
func (l *Ledger) CheckReferencesLoaded(ctx context.Context) error {
	if l.Imported != nil || l.Node.Genesis().GetUniformBalance() != 0 {
		return nil
	}
	height, err := l.ReadCurrentHeight(ctx)
	if err != nil {
		return err
	}
	bindings, err := l.ReadBindings(ctx, height, []string{reference.LoadedMarker})
	if err == nil && !bindings[0].IsReserved {
		return errReferencesNotLoaded
	}
	return err
}

// IsVersionActive reports whether the node's view has reached the cluster version minimum.
func (l *Ledger) IsVersionActive(minimum uint32) bool {
	return chain.GetActiveVersion(l.Chain.View().Config) >= minimum
}

// MayPredateVersion4 reports whether the ledger may have an import or reservations from before cluster version 4. A restored
// cluster has a new genesis configuration, and the data of its backup.
func (l *Ledger) MayPredateVersion4() bool {
	return chain.GetActiveVersion(l.Node.Genesis().GetConfig()) < version.V4 || l.GetGeneration() != 0
}

// IsGenesisAccount reports whether account, which exists or is 0, existed at height 0.
func (l *Ledger) IsGenesisAccount(account block.AccountID) bool {
	shards, shard := l.Node.Genesis().GetShards(), int(account.Shard(l.ShardCount))
	return account != 0 && shard < len(shards) && account.Index(l.ShardCount) < shards[shard].GetAccountCount()
}

// NewReservation returns the reservation of text in the active cluster version: see reference.NewReservation.
func (l *Ledger) NewReservation(text string, shard block.ShardID, account block.AccountID) block.Operation {
	if l.IsVersionActive(version.V4) {
		reservation := reference.NewReservation(text, shard, account, l.ShardCount)
		reservation.Details.UsesUniqueID = true
		return reservation
	}
	return reference.NewExactReservation(text, shard, account, l.ShardCount)
}

// ReadBindings returns what each of references names at height. From cluster version 4 on, that includes its other Unicode forms.
func (l *Ledger) ReadBindings(ctx context.Context, height block.Height, references []string) ([]reference.Binding, error) {
	return l.readBindings(ctx, height, references, l.Imported)
}

// ReadChainBindings is ReadBindings as a node without the table of imported references answers it.
func (l *Ledger) ReadChainBindings(ctx context.Context, height block.Height, references []string) ([]reference.Binding, error) {
	return l.readBindings(ctx, height, references, nil)
}

func (l *Ledger) readBindings(ctx context.Context, height block.Height, references []string, imported ImportedReferences) ([]reference.Binding, error) {
	if !l.IsVersionActive(version.V4) && height > l.Chain.View().Height { // The version may have changed below height.
		if _, err := l.ReadCurrentHeight(ctx); err != nil {
			return nil, err
		}
	}
	if !l.IsVersionActive(version.V4) {
		return l.readExactBindings(ctx, height, references, imported)
	}
	bindings, lateBindings := make([]reference.Binding, len(references)), make([]reference.Binding, len(references))
	// A form is read only if the earlier ones are free, so a reference depends on as few shards as possible.
	for precedence := range reference.MaxFormCount {
		var forms []string
		var indexes []int
		for index, text := range references {
			if candidates := reference.ListForms(text); !bindings[index].IsReserved && precedence < len(candidates) {
				forms, indexes = append(forms, candidates[precedence]), append(indexes, index)
			}
		}
		formBindings, err := l.readExactBindings(ctx, height, forms, imported)
		if err != nil {
			return nil, err
		}
		isLate, err := l.findLateReservations(ctx, height, formBindings)
		if err != nil {
			return nil, err
		}
		for position, index := range indexes {
			if !isLate[position] {
				bindings[index] = formBindings[position]
			} else if norm.NFC.IsNormalString(forms[position]) {
				lateBindings[index] = formBindings[position]
			}
		}
	}
	for index := range bindings {
		bindings[index] = cmp.Or(bindings[index], lateBindings[index])
	}
	return bindings, nil
}

// findLateReservations reports which of bindings, read at height, a call of cluster version 3 has reserved after the activation of
// version 4. Another Unicode form may have answered for it by then. So such a reservation counts only if it has the key of the
// NFC form, and the other forms are free. An account of an import is exempt, since its load has the same bytes in both versions.
func (l *Ledger) findLateReservations(ctx context.Context, height block.Height, bindings []reference.Binding) ([]bool, error) {
	isLate, firstHeight := make([]bool, len(bindings)), block.Height(l.Chain.View().Config.GetFirstVersion4Height())
	if firstHeight == 0 || height < firstHeight {
		return isLate, nil
	}
	var forms []string
	var indexes []int
	for index, binding := range bindings {
		mayBeImported := l.Node.Genesis().GetUniformBalance() == 0 && l.IsGenesisAccount(binding.Account)
		if binding.IsReserved && !binding.UsesUniqueID && !mayBeImported && len(reference.ListForms(binding.Reference)) > 1 {
			forms, indexes = append(forms, binding.Reference), append(indexes, index)
		}
	}
	earlier, err := l.readExactBindings(ctx, firstHeight-1, forms, nil)
	for position, binding := range earlier {
		isLate[indexes[position]] = !binding.IsReserved
	}
	return isLate, err
}

// ReadExactBindings returns the import or the reservation at height whose key derives from the bytes of each of references.
func (l *Ledger) ReadExactBindings(ctx context.Context, height block.Height, references []string) ([]reference.Binding, error) {
	return l.readExactBindings(ctx, height, references, l.Imported)
}

func (l *Ledger) readExactBindings(ctx context.Context, height block.Height, references []string, imported ImportedReferences) ([]reference.Binding, error) {
	bindings := make([]reference.Binding, len(references))
	var keys []ShardKey
	var indexes []int
	for index, text := range references {
		if imported != nil {
			account, err := imported.FindAccount(text)
			if err != nil {
				return nil, connect.Errorf(connect.CodeUnavailable, "this node cannot read the imported references: %v", err)
			}
			if account != 0 {
				bindings[index] = reference.Binding{IsReserved: true, Reference: text, Shard: account.Shard(l.ShardCount), Account: account}
				continue
			}
		}
		reservation := reference.NewExactReservation(text, 0, 0, l.ShardCount)
		keys, indexes = append(keys, ShardKey{reservation.Key(), reservation.Shard(l.ShardCount)}), append(indexes, index)
	}
	reservations, err := l.ReadOperations(ctx, height, keys)
	if err != nil {
		return nil, err
	}
	for position, index := range indexes {
		bindings[index] = reference.NewBinding(reservations[position])
	}
	return bindings, nil
}

// FindAccounts returns the account of each unique reference, or 0, and the height of the read. The read is linearizable.
func (l *Ledger) FindAccounts(ctx context.Context, references []string) ([]uint64, block.Height, error) {
	height, err := l.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, 0, err
	}
	bindings, err := l.ReadBindings(ctx, height, references)
	if err != nil {
		return nil, 0, err
	}
	ids := make([]uint64, len(references))
	var indexes []int
	for index, binding := range bindings {
		if ids[index] = uint64(binding.Account); binding.IsReserved && binding.Account == 0 {
			indexes = append(indexes, index)
		}
	}
	for len(indexes) > 0 && err == nil { // A binding is redirected at most once.
		keys := make([]ShardKey, len(indexes))
		for position, index := range indexes {
			keys[position] = ShardKey{block.Key{ID: bindings[index].GetCreationID()}, bindings[index].Shard}
		}
		var creations []*block.Operation
		var redirected []int
		creations, err = l.ReadOperations(ctx, height, keys)
		for position, index := range indexes {
			if creation := creations[position]; bindings[index].Redirect(creation) {
				redirected = append(redirected, index)
			} else if creation != nil && creation.Reference == bindings[index].Reference {
				ids[index] = uint64(creation.GetDetails().Resolved.Account)
			}
		}
		indexes = redirected
	}
	return ids, height, err
}
