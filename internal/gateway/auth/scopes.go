package auth

import (
	"strings"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// ScopeSet is a set of token scopes.
type ScopeSet uint8

// The scopes that a token can have, in the order of chain.TokenScopes.
const (
	ScopeRead ScopeSet = 1 << iota
	ScopeTransfer
	ScopeTreasury
	ScopeAccountControl
	ScopeBackup
	ScopeCluster
	ScopeToken
	ScopeAdmin

	// AllScopes is what the admin scope grants.
	AllScopes = ^ScopeSet(0)
)

// ParseScopes returns what the named scopes grant. It ignores an unknown name.
func ParseScopes(names []string) (scopes ScopeSet) {
	for _, name := range names {
		for bit, known := range chain.TokenScopes {
			if name == known {
				scopes |= 1 << bit
			}
		}
	}
	switch {
	case scopes&ScopeAdmin != 0:
		return AllScopes
	case scopes&ScopeBackup != 0:
		return scopes | ScopeRead // A backup has all that a read could show.
	}
	return scopes
}

// String lists the scopes as alternatives.
func (s ScopeSet) String() string {
	var names []string
	for bit, name := range chain.TokenScopes {
		if s&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " or " + names[last]
	}
	return strings.Join(names, "")
}
