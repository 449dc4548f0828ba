// Package reference has the rules of unique references, which name one account in the whole ledger.
//
// No shard sees all accounts, so a creation takes two steps, and both are idempotent. First a reservation, on the shard
// that the reference hashes to, fixes the account's shard: its ID derives from the reference, so of any number of racing
// ones only the first runs. Then a creation on that shard, whose ID derives from the reference too, makes the account.
// Any retry completes both steps. A reservation may instead name an account that exists. The package is pure.
package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// LoadedMarker is reserved once all references of an import are. No caller can use it, since it is empty.
const LoadedMarker = ""

// Changing a namespace would create a second account for a resent reference.
var (
	creationNamespace    = uuid.MustParse("6f1d0b52-93c4-4e0a-8a57-d2b7c41e5f38")
	uniqueNamespace      = uuid.MustParse("3b8e5c17-d042-4a69-b7f3-95e1a60c2d84")
	reservationNamespace = uuid.MustParse("c2a9e7d4-5b31-4f86-9d0e-7a41f3b86c25")
)

func deriveID(namespace uuid.UUID, reference string) block.OperationID {
	const customVersion = 8
	return block.OperationID(uuid.NewHash(sha256.New(), namespace, []byte(reference), customVersion))
}

// DeriveCreationID returns the ID of a creation that has a reference and no ID of its own.
func DeriveCreationID(reference string) block.OperationID {
	return deriveID(creationNamespace, reference)
}

// DeriveUniqueID returns the ID of a unique reference's creation, which no creation without unique derives.
func DeriveUniqueID(reference string) block.OperationID {
	return deriveID(uniqueNamespace, reference)
}

// DeriveShard returns the shard of an operation without a payer or a placement.
func DeriveShard(id block.OperationID, shardCount int) block.ShardID {
	hash := sha256.Sum256(id[:])
	return block.ShardID(binary.BigEndian.Uint64(hash[:]) % uint64(shardCount))
}

// MaxFormCount is the maximum length of a result of ListForms.
const MaxFormCount = 3

// ListForms returns the spellings under which reference may be imported or reserved, by precedence. Earlier reservations
// distinguish Unicode forms, and each keeps its account.
func ListForms(reference string) []string {
	forms := []string{reference}
	for _, form := range []string{norm.NFC.String(reference), norm.NFD.String(reference)} {
		if !slices.Contains(forms, form) {
			forms = append(forms, form)
		}
	}
	return forms
}

// NewReservation returns the request that gives reference to account or, if that is 0, to a new account on shard. All
// canonically equivalent references share its key.
func NewReservation(reference string, shard block.ShardID, account block.AccountID, shardCount int) block.Operation {
	reservation := NewExactReservation(norm.NFC.String(reference), shard, account, shardCount)
	reservation.Reference = reference
	return reservation
}

// NewExactReservation is NewReservation before cluster version 4: its key derives from the bytes of reference.
func NewExactReservation(reference string, shard block.ShardID, account block.AccountID, shardCount int) block.Operation {
	id := deriveID(reservationNamespace, reference)
	return block.Operation{
		Kind: block.KindReserveReference, ID: id, To: account, Reference: reference,
		Details: &block.Details{Shard: DeriveShard(id, shardCount), Extension: block.Extension{ReservedShard: shard}},
	}
}

// Binding is what a reference names. The zero value means that it is free.
type Binding struct {
	IsReserved bool
	// Reference is the spelling of the reservation, which its creation has too.
	Reference string
	// Shard is that of the account. If Account is 0, a creation there makes or has made it.
	Shard   block.ShardID
	Account block.AccountID
	// UsesUniqueID is false for a reservation from before cluster version 4.
	UsesUniqueID bool
}

// GetCreationID returns the ID of the creation that makes the account.
func (b Binding) GetCreationID() block.OperationID {
	if b.UsesUniqueID {
		return DeriveUniqueID(b.Reference)
	}
	return DeriveCreationID(b.Reference)
}

// Redirect takes the operation that has the ID of GetCreationID, or nil. If that is a creation without unique from cluster
// version 4, it changes the binding to the unique ID, and returns true. An ID runs once, so every reader decides alike.
func (b *Binding) Redirect(recorded *block.Operation) bool {
	if b.UsesUniqueID || recorded == nil || !recorded.GetDetails().UsesUniqueID {
		return false
	}
	b.UsesUniqueID = true
	return true
}

// NewBinding interprets the operation that has the key of a reservation, or nil.
func NewBinding(recorded *block.Operation) Binding {
	if recorded == nil || recorded.Kind != block.KindReserveReference {
		return Binding{}
	}
	details := recorded.GetDetails()
	return Binding{IsReserved: true, Reference: recorded.Reference, Shard: details.ReservedShard, Account: recorded.To, UsesUniqueID: details.UsesUniqueID}
}
