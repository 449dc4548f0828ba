// Package reference has the rules of unique references, which name one account in the whole ledger.
//
// No shard sees all accounts, so a creation takes two steps, and both are idempotent. First a reservation, on the shard
// that the reference hashes to, fixes the account's shard: its ID derives from the reference, so of any number of racing
// ones only the first runs. Then a creation on that shard, whose ID derives from the reference too, makes the account.
// Any retry completes both steps. A reservation may instead name an account that exists: see Load.
//
// Lookup and Creation are state machines without I/O. Each names its next Step, and the caller runs that and returns the Result.
package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"

	"github.com/google/uuid"
	"golang.org/x/text/unicode/norm"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Changing a namespace would create a second account for a resent reference.
var (
	creationNamespace    = uuid.MustParse("6f1d0b52-93c4-4e0a-8a57-d2b7c41e5f38")
	uniqueNamespace      = uuid.MustParse("3b8e5c17-d042-4a69-b7f3-95e1a60c2d84")
	reservationNamespace = uuid.MustParse("c2a9e7d4-5b31-4f86-9d0e-7a41f3b86c25")
	markerNamespace      = uuid.MustParse("91d4f6a3-27be-4c58-a0e9-5f83c1b7d462")
)

// customVersion is the UUID version of every derived ID.
const customVersion = 8

func deriveID(namespace uuid.UUID, reference string) block.OperationID {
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

// MayHaveForeignID reports whether the ID of a creation without unique may be one that derives from another reference, or that of a
// reservation or a marker. They all share one key space, and an ID runs once.
func MayHaveForeignID(creation *block.Operation) bool {
	return uuid.UUID(creation.ID).Version() == customVersion && (creation.Reference == "" || creation.ID != DeriveCreationID(creation.Reference))
}

// DeriveShard returns the shard of an operation without a payer or a placement.
func DeriveShard(id block.OperationID, shardCount int) block.ShardID {
	hash := sha256.Sum256(id[:])
	return block.ShardID(binary.BigEndian.Uint64(hash[:]) % uint64(shardCount))
}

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

// IsUnnormalized reports whether reference is neither NFC nor NFD. If a key derives from such bytes, no other form finds it.
func IsUnnormalized(reference string) bool {
	return !norm.NFC.IsNormalString(reference) && !norm.NFD.IsNormalString(reference)
}

// MayHaveOtherForms is false only if no other text is canonically equivalent to reference. Three ASCII characters have
// such an equivalent, as K has the Kelvin sign.
func MayHaveOtherForms(reference string) bool {
	return strings.ContainsFunc(reference, func(character rune) bool {
		return character > unicode.MaxASCII || strings.ContainsRune("K;`", character)
	})
}

// NewImportMarker returns the reservation that states that all references of an import are on the chain. No caller can use
// its reference, which is empty.
func NewImportMarker(shardCount int) block.Operation {
	return NewExactReservation("", 0, 0, shardCount)
}

// NewUpgradeMarker returns the reservation that states that every unnormalized reference is also reserved under its NFC form.
func NewUpgradeMarker(shardCount int) block.Operation {
	marker := NewImportMarker(shardCount)
	marker.ID = deriveID(markerNamespace, "normalized")
	marker.Details.Shard = DeriveShard(marker.ID, shardCount)
	return marker
}

// NewReservation returns the request that gives reference to account or, if that is 0, to a new account on shard. All
// canonically equivalent references share its key.
func NewReservation(reference string, shard block.ShardID, account block.AccountID, shardCount int) block.Operation {
	reservation := NewExactReservation(norm.NFC.String(reference), shard, account, shardCount)
	reservation.Reference, reservation.Details.UsesUniqueID = reference, true
	return reservation
}

// NewExactReservation returns a reservation whose key derives from the bytes of reference, as all did before cluster version 4.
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

// getCreationID returns the ID of the creation that makes the account.
func (b Binding) getCreationID() block.OperationID {
	if b.UsesUniqueID {
		return DeriveUniqueID(b.Reference)
	}
	return DeriveCreationID(b.Reference)
}

// A reservation from before cluster version 4 names the creation whose ID a plain creation of its reference derives too. So
// such a plain creation is marked with UsesUniqueID, and the mark redirects the reservation to the unique ID.

// MarkPlainCreation prepares a creation without unique, on a ledger that may have reservations from before cluster version 4.
func MarkPlainCreation(creation *block.Operation) {
	creation.Details.UsesUniqueID = creation.Reference != "" && creation.ID == DeriveCreationID(creation.Reference)
}

// isRedirectedBy takes the operation that has the ID of getCreationID, or nil. An ID runs once, so every reader decides alike.
func (b Binding) isRedirectedBy(recorded *block.Operation) bool {
	return !b.UsesUniqueID && recorded != nil && recorded.GetDetails().UsesUniqueID
}

// newBinding interprets the operation that has the key of a reservation, or nil.
func newBinding(recorded *block.Operation) Binding {
	if recorded == nil || recorded.Kind != block.KindReserveReference {
		return Binding{}
	}
	details := recorded.GetDetails()
	return Binding{IsReserved: true, Reference: recorded.Reference, Shard: details.ReservedShard, Account: recorded.To, UsesUniqueID: details.UsesUniqueID}
}
