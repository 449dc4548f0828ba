package client

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Limits has the limits of an account or a profile. Nil means none, and 0 allows nothing.
type Limits struct {
	// These bound what an account pays, refunds and holds in one day and in one month.
	DailyDebitLimit, MonthlyDebitLimit *uint64
	// These bound what it keeps of its credits.
	DailyCreditLimit, MonthlyCreditLimit, MaxBalance *uint64
}

// NewLimits returns the limits in the order of the fields of Limits.
func NewLimits(amounts [block.LimitKindCount]*uint64) Limits {
	return Limits{amounts[0], amounts[1], amounts[2], amounts[3], amounts[4]}
}

// ListAmounts is the inverse of NewLimits.
func (l Limits) ListAmounts() [block.LimitKindCount]*uint64 {
	return [...]*uint64{l.DailyDebitLimit, l.MonthlyDebitLimit, l.DailyCreditLimit, l.MonthlyCreditLimit, l.MaxBalance}
}

// limitField is one limit of an Account.
type limitField struct {
	amount *uint64
	isSet  *bool
}

func (a *Account) listLimitFields() [block.LimitKindCount]limitField {
	return [...]limitField{
		{&a.DailyDebitLimit, &a.HasDailyDebitLimit}, {&a.MonthlyDebitLimit, &a.HasMonthlyDebitLimit},
		{&a.DailyCreditLimit, &a.HasDailyCreditLimit}, {&a.MonthlyCreditLimit, &a.HasMonthlyCreditLimit}, {&a.MaxBalance, &a.HasMaxBalance},
	}
}

// GetLimits returns the account's own limits, which point into a.
func (a *Account) GetLimits() Limits {
	var amounts [block.LimitKindCount]*uint64
	for kind, field := range a.listLimitFields() {
		if *field.isSet {
			amounts[kind] = field.amount
		}
	}
	return NewLimits(amounts)
}

// SetLimits is the inverse of GetLimits. It changes only a, not the ledger.
func (a *Account) SetLimits(limits Limits) {
	amounts := limits.ListAmounts()
	for kind, field := range a.listLimitFields() {
		*field.amount, *field.isSet = 0, amounts[kind] != nil
		if *field.isSet {
			*field.amount = *amounts[kind]
		}
	}
}

// LimitProfile has the limits of the accounts with one asset and code, other than treasury accounts.
type LimitProfile struct {
	// Asset is the asset's code, or "" for the genesis asset.
	Asset string
	Code  uint16
	Limits
}

// SetLimitProfile replaces a profile, or removes it if it has no limit. It returns once every shard has the change, and needs the
// account_control scope. A zero id is replaced by NewID. After an error the change may still apply: repeat it with the same id.
func (c *Client) SetLimitProfile(ctx context.Context, id uuid.UUID, profile LimitProfile) error {
	_, err := callUnary(ctx, c, rand.Uint64(), service.SetLimitProfile, &pollardv1.SetLimitProfileRequest{
		Id: cmp.Or(id, NewID()).String(), Asset: profile.Asset, Code: uint32(profile.Code), MaxBalance: profile.MaxBalance,
		DailyDebitLimit: profile.DailyDebitLimit, MonthlyDebitLimit: profile.MonthlyDebitLimit,
		DailyCreditLimit: profile.DailyCreditLimit, MonthlyCreditLimit: profile.MonthlyCreditLimit,
	})
	return err
}

// SetUTCOffset sets where days and months begin, such as "+08:00". It needs the cluster scope, and is otherwise like SetLimitProfile.
func (c *Client) SetUTCOffset(ctx context.Context, id uuid.UUID, offset string) error {
	_, err := callUnary(ctx, c, rand.Uint64(), service.SetUtcOffset, &pollardv1.SetUtcOffsetRequest{Id: cmp.Or(id, NewID()).String(), UtcOffset: offset})
	return err
}

// GetLimitProfiles returns every profile, and the UTC offset. The read is linearizable.
func (c *Client) GetLimitProfiles(ctx context.Context) (*pollardv1.GetLimitProfilesResponse, error) {
	return callUnary(ctx, c, rand.Uint64(), service.GetLimitProfiles, new(pollardv1.GetLimitProfilesRequest))
}
