// Package lookup serves the point reads that accompany payments: balances and the outcomes of operations.
package lookup

import (
	"github.com/pollard-pay/pollard/internal/gateway/backend"
)

// Service implements the point reads of pollard.v1.LedgerService.
type Service struct {
	ledger *backend.Ledger
}

// NewService returns the service of one node.
func NewService(ledger *backend.Ledger) *Service { return &Service{ledger: ledger} }
