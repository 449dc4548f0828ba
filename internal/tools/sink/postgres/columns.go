package postgres

import (
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink"
)

// columns are those of pollard_events. A nil value is NULL.
var columns = []struct {
	name     string
	getValue func(e sink.Event) any
}{
	{"height", func(e sink.Event) any { return int64(e.GetHeight()) }},
	{"position", func(e sink.Event) any { return int32(e.GetPosition()) }},
	{"time", func(e sink.Event) any { return e.GetTime().AsTime() }},
	{"kind", func(e sink.Event) any { return formatEnum(e.GetTransfer().GetKind().String(), "KIND_") }},
	{"status", func(e sink.Event) any { return formatEnum(e.GetStatus().String(), "STATUS_") }},
	{"reason", func(e sink.Event) any { return encodeText(e.GetReason()) }},
	{"id", func(e sink.Event) any { return encodeID(e.GetTransfer().GetId()) }},
	{"from_account", func(e sink.Event) any { return encodeAccount(e.GetTransfer().GetFrom()) }},
	{"to_account", func(e sink.Event) any { return encodeAccount(e.GetTransfer().GetTo()) }},
	{"amount", func(e sink.Event) any { return e.GetTransfer().GetAmount() }},
	{"asset", func(e sink.Event) any { return encodeText(e.Asset) }},
	{"credit_accounts", func(e sink.Event) any {
		return encodeCredits(e, func(credit *pollardv1.Credit) int64 { return int64(credit.GetTo()) })
	}},
	{"credit_amounts", func(e sink.Event) any { return encodeCredits(e, (*pollardv1.Credit).GetAmount) }},
	{"reference", func(e sink.Event) any { return encodeText(e.GetTransfer().GetReference()) }},
	{"reference_bytes", func(e sink.Event) any {
		reference := e.GetTransfer().GetReference()
		return encodeIf(sanitizeText(reference) != reference, func() any { return []byte(reference) })
	}},
	{"code", func(e sink.Event) any { return int32(e.GetTransfer().GetCode()) }},
	{"external_id", func(e sink.Event) any { return encodeText(e.GetTransfer().GetExternalId()) }},
	{"hold_id", func(e sink.Event) any { return encodeID(e.GetTransfer().GetHoldId()) }},
	{"payment_id", func(e sink.Event) any { return encodeID(e.GetTransfer().GetPaymentId()) }},
	{"expires_at", func(e sink.Event) any {
		return encodeIf(e.GetTransfer().GetExpiresAt() != nil, func() any { return e.GetTransfer().GetExpiresAt().AsTime() })
	}},
	{"refunder", func(e sink.Event) any { return encodeAccount(e.GetTransfer().GetRefunder()) }},
	{"counterparty", func(e sink.Event) any { return encodeAccount(e.GetTransfer().GetCounterparty()) }},
	{"escrow_account", func(e sink.Event) any { return encodeAccount(e.GetEscrowAccount()) }},
	{"linked", func(e sink.Event) any { return e.GetTransfer().GetLinked() }},
	{"force", func(e sink.Event) any { return e.GetTransfer().GetForce() }},
	{"whole_hold", func(e sink.Event) any { return e.GetTransfer().GetWholeHold() }},
	{"keep_open", func(e sink.Event) any { return e.GetTransfer().GetKeepOpen() }},
	{"up_to", func(e sink.Event) any { return e.GetTransfer().GetUpTo() }},
	{"caller", func(e sink.Event) any { return encodeText(e.GetCaller()) }},
	{"new_account", func(e sink.Event) any { return encodeAccount(e.GetAccount()) }},
	{"account_code", func(e sink.Event) any {
		return encodeIf(e.AccountCode != nil, func() any { return int32(e.GetAccountCode()) })
	}},
	{"cause", func(e sink.Event) any { return encodeIf(e.Cause != nil, func() any { return int32(e.GetCause()) }) }},
	{"limits", func(e sink.Event) any {
		return encodeIf(e.GetLimits() != nil, func() any { return limitsJSON{e.GetLimits()} })
	}},
	{"loss_shard", func(e sink.Event) any {
		return encodeIf(e.GetLoss() != nil, func() any { return int32(e.GetLoss().GetShard()) })
	}},
	{"loss_first_height", func(e sink.Event) any {
		return encodeIf(e.GetLoss() != nil, func() any { return int64(e.GetLoss().GetFirstHeight()) })
	}},
}

func listColumnNames() (names []string) {
	for _, column := range columns {
		names = append(names, column.name)
	}
	return names
}

func formatEnum(name, prefix string) string { return strings.ToLower(strings.TrimPrefix(name, prefix)) }

func encodeIf(isSet bool, getValue func() any) any {
	if !isSet {
		return nil
	}
	return getValue()
}

// sanitizeText replaces what PostgreSQL's text cannot hold.
func sanitizeText(text string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(text, "\uFFFD"), "\x00", "\uFFFD")
}

func encodeText(text string) any {
	return encodeIf(text != "", func() any { return sanitizeText(text) })
}

// encodeAccount keeps all 64 bits. Accounts are below 2^53, so only a rejected request can name one that becomes negative.
func encodeAccount(account uint64) any {
	return encodeIf(account != 0, func() any { return int64(account) })
}

func encodeID(text string) any {
	return encodeIf(text != "", func() any { return uuidText(text) })
}

func encodeCredits[T any](event sink.Event, getField func(*pollardv1.Credit) T) any {
	var values []T
	for _, credit := range event.GetTransfer().GetCredits() {
		values = append(values, getField(credit))
	}
	return encodeIf(values != nil, func() any { return values })
}

// uuidText has a binary encoding. For a plain string, pgx would first build an error for each row.
type uuidText string

func (text uuidText) UUIDValue() (value pgtype.UUID, err error) {
	err = value.Scan(string(text))
	return value, err
}

// limitsJSON encodes the changed limits. The request's other fields have their own columns.
type limitsJSON struct{ change *pollardv1.LimitChange }

func (l limitsJSON) MarshalJSON() ([]byte, error) {
	change := proto.CloneOf(l.change)
	change.Id, change.Account, change.Reference = "", 0, ""
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(change)
}
