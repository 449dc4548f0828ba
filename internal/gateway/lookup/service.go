// Package lookup serves the point reads that accompany payments: balances and the outcomes of operations.
package lookup

import (
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/references"
)

// Service implements the point reads of pollard.v1.LedgerService.
type Service struct {
	ledger     *backend.Ledger
	references *references.Directory
}

// NewService returns the service of one node.
func NewService(ledger *backend.Ledger) *Service {
	return &Service{ledger: ledger, references: references.NewDirectory(ledger)}
}
