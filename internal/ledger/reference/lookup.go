package reference

import (
	"fmt"

	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

type lookupState uint8

const (
	lookupEnded lookupState = iota
	// lookupReadingForm reads the reservation under the bytes of forms[0].
	lookupReadingForm
	// lookupDatingReservation reads that reservation again below the first height of cluster version 4.
	lookupDatingReservation
	// lookupSearchingCreation searches every shard for the creation of forms[0], whose reservation may have been in a lost block.
	lookupSearchingCreation
	// lookupReadingCreation reads the creation that Binding names.
	lookupReadingCreation
)

// Lookup finds what a reference names in any Unicode form. It reads a form only if the earlier ones are free, so it depends on
// as few shards as possible.
//
// A call of cluster version 3 may have reserved its exact bytes after the activation of version 4, when another form had already
// answered for them. Such a late reservation counts only if it has the key of the NFC form, and the other forms are free.
type Lookup struct {
	// Binding, Account and Err are the result, once the step is StepNone. Account is 0 if the reference is free or its creation
	// is unfinished. Only a result of NewAccountLookup reads that creation.
	Binding Binding
	Account block.AccountID
	Err     error

	ledger        *Ledger
	table         ImportTable
	readsCreation bool
	state         lookupState
	reference     string
	// forms has the spellings that are not known to be free.
	forms       []string
	lateBinding Binding
	// isInTable means that Binding is from the table, and maybe not on the chain.
	isInTable bool
}

// NewAccountLookup starts the lookup of the account of reference.
func (l *Ledger) NewAccountLookup(reference string) *Lookup {
	return l.newLookup(reference, l.Table, true)
}

func (l *Ledger) newLookup(reference string, table ImportTable, readsCreation bool) *Lookup {
	lookup := &Lookup{ledger: l, table: table, readsCreation: readsCreation, reference: reference, forms: ListForms(reference)}
	lookup.startForm()
	return lookup
}

// GetStep implements Machine.
func (l *Lookup) GetStep() Step {
	switch l.state {
	case lookupEnded:
		return Step{}
	case lookupSearchingCreation:
		return Step{Kind: StepSearchShards, ID: DeriveUniqueID(l.forms[0])}
	case lookupReadingCreation:
		return Step{Kind: StepReadOperation, Shard: l.Binding.Shard, ID: l.Binding.getCreationID()}
	}
	id := deriveID(reservationNamespace, l.forms[0])
	step := Step{Kind: StepReadOperation, Shard: DeriveShard(id, l.ledger.ShardCount), ID: id}
	if l.state == lookupDatingReservation {
		step.Kind, step.Height = StepReadEarlierOperation, l.ledger.FirstVersion4Height-1
	}
	return step
}

// HandleResult implements Machine.
func (l *Lookup) HandleResult(result Result) {
	switch {
	case result.Err != nil:
		l.fail(result.Err)
	case l.state == lookupReadingForm:
		l.handleReservation(newBinding(result.Recorded))
	case l.state == lookupSearchingCreation:
		l.handleSearch(result.Recorded)
	case l.state == lookupDatingReservation && result.Recorded != nil:
		l.setBinding(l.Binding)
	case l.state == lookupDatingReservation:
		if norm.NFC.IsNormalString(l.forms[0]) {
			l.lateBinding = l.Binding
		}
		l.skipForm()
	case l.Binding.isRedirectedBy(result.Recorded):
		l.Binding.UsesUniqueID = true
	default:
		if creation := result.Recorded; creation != nil && creation.Reference == l.Binding.Reference {
			l.Account = creation.GetDetails().Resolved.Account
		}
		l.state = lookupEnded
	}
}

func (l *Lookup) handleReservation(binding Binding) {
	// The load of an imported account has the same bytes in every version, so it is never late.
	mayBeLate := l.ledger.FirstVersion4Height != 0 && !binding.UsesUniqueID && !l.ledger.IsImported(binding.Account)
	switch {
	case !binding.IsReserved:
		l.skipForm()
	case mayBeLate && len(ListForms(binding.Reference)) > 1:
		l.Binding, l.state = binding, lookupDatingReservation
	default:
		l.setBinding(binding)
	}
}

func (l *Lookup) skipForm() {
	l.forms = l.forms[1:]
	switch {
	case len(l.forms) > 0:
		l.startForm()
	case !l.lateBinding.IsReserved && l.ledger.HasLostBlocks(NewReservation(l.reference, 0, 0, l.ledger.ShardCount).Details.Shard):
		l.state, l.forms = lookupSearchingCreation, ListForms(l.reference)
	default:
		l.setBinding(l.lateBinding)
	}
}

// handleSearch lets a creation stand for its lost reservation.
func (l *Lookup) handleSearch(creation *block.Operation) {
	switch {
	case creation != nil && creation.Kind == block.KindCreateAccount && creation.Reference == l.forms[0]:
		l.setBinding(Binding{IsReserved: true, Reference: creation.Reference, Shard: creation.GetDetails().Shard, UsesUniqueID: true})
	case len(l.forms) > 1:
		l.forms = l.forms[1:]
	default:
		l.setBinding(Binding{})
	}
}

func (l *Lookup) startForm() {
	l.state = lookupReadingForm
	if l.table == nil {
		return
	}
	switch account, err := l.table.FindAccount(l.forms[0]); {
	case err != nil:
		l.fail(fmt.Errorf("this node cannot read the imported references: %w", err))
	case account != 0:
		l.isInTable = true
		l.setBinding(Binding{IsReserved: true, Reference: l.forms[0], Shard: account.Shard(l.ledger.ShardCount), Account: account})
	}
}

func (l *Lookup) setBinding(binding Binding) {
	l.Binding, l.Account, l.state = binding, binding.Account, lookupEnded
	if l.readsCreation && binding.IsReserved && binding.Account == 0 {
		l.state = lookupReadingCreation
	}
}

func (l *Lookup) fail(err error) { l.Binding, l.Err, l.state = Binding{}, err, lookupEnded }
