package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Grant is what one token permits.
type Grant struct {
	Scopes ScopeSet
	// payers is a result of MergeRanges. It is empty if the token may debit every account.
	payers []*wire.AccountRange
	// expiresAt is zero if the token does not expire.
	expiresAt time.Time
}

// NewGrant returns what token permits.
func NewGrant(token *wire.TokenConfig) Grant {
	grant := Grant{Scopes: ParseScopes(token.GetScopes()), payers: token.GetPayers()}
	if token.GetExpiresAt() != 0 {
		grant.expiresAt = time.UnixMicro(token.GetExpiresAt()).UTC()
	}
	return grant
}

// MergeRanges sorts ranges, and joins those that overlap or touch. It modifies them.
func MergeRanges(ranges []*wire.AccountRange) (merged []*wire.AccountRange) {
	slices.SortFunc(ranges, func(a, b *wire.AccountRange) int { return cmp.Compare(a.GetFirst(), b.GetFirst()) })
	for _, next := range ranges {
		if count := len(merged); count > 0 && next.GetFirst()-1 <= merged[count-1].GetLast() {
			merged[count-1].Last = max(merged[count-1].GetLast(), next.GetLast())
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// HasScope reports whether the token has one of scopes.
func (g *Grant) HasScope(scopes ScopeSet) bool { return g.Scopes&scopes != 0 }

// IsUnrestricted reports whether the token may do everything, for ever.
func (g *Grant) IsUnrestricted() bool {
	return g.Scopes == AllScopes && len(g.payers) == 0 && g.expiresAt.IsZero()
}

// HasEveryPayer reports whether the token has no list of payers.
func (g *Grant) HasEveryPayer() bool { return len(g.payers) == 0 }

// HasPayer reports whether the token may debit or control the account.
func (g *Grant) HasPayer(account block.AccountID) bool {
	return g.HasEveryPayer() || g.hasRange(uint64(account), uint64(account))
}

func (g *Grant) hasRange(first, last uint64) bool {
	index := sort.Search(len(g.payers), func(index int) bool { return g.payers[index].GetLast() >= last })
	return index < len(g.payers) && g.payers[index].GetFirst() <= first
}

// CheckIncludes returns an error that names a scope or payer which only other has.
func (g *Grant) CheckIncludes(other Grant) error {
	switch extra := other.Scopes &^ g.Scopes; {
	case extra&ScopeAdmin != 0:
		return fmt.Errorf("the scope %s", ScopeAdmin)
	case extra != 0:
		return fmt.Errorf("the scope %s", extra&-extra)
	case len(g.payers) == 0:
		return nil
	case len(other.payers) == 0:
		return errors.New("every payer")
	}
	for _, payers := range other.payers {
		if !g.hasRange(payers.GetFirst(), payers.GetLast()) {
			return fmt.Errorf("the payers %d-%d", payers.GetFirst(), payers.GetLast())
		}
	}
	return nil
}

// IsOutlivedBy reports whether other is still valid when g has expired.
func (g *Grant) IsOutlivedBy(other Grant) bool {
	return !g.expiresAt.IsZero() && (other.expiresAt.IsZero() || other.expiresAt.After(g.expiresAt))
}

// FormatExpiry returns the time of expiry, which must be set.
func (g *Grant) FormatExpiry() string { return g.expiresAt.Format(time.RFC3339Nano) }
