package main

import (
	"bufio"
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// eventWriter prints each event of a feed as one flat line.
type eventWriter struct {
	output *bufio.Writer
	isJSON bool
	times  timeFormatter
}

// writeEvents gives the last event the response's cursor, and flushes the output.
func (w *eventWriter) writeEvents(response *pollardv1.WatchTransfersResponse) error {
	line, cursor := lineEncoder{isJSON: w.isJSON}, ""
	for index, event := range response.GetEvents() {
		if index == len(response.GetEvents())-1 {
			cursor = response.GetCursor()
		}
		line.text = line.text[:0]
		if w.isJSON {
			line.addEventObject(event, w.times.formatTime(event.GetTime()), cursor)
		} else {
			line.addEventText(event, w.times.formatTime(event.GetTime()), cursor)
		}
		line.text = append(line.text, '\n')
		if _, err := w.output.Write(line.text); err != nil {
			return err
		}
	}
	return w.output.Flush()
}

// getEnumName equals value.String, without reflection for a value in names.
func getEnumName[Enum interface {
	~int32
	fmt.Stringer
}](value Enum, names map[int32]string) string {
	if name, exists := names[int32(value)]; exists {
		return name
	}
	return value.String()
}

func (e *lineEncoder) addEventObject(event *pollardv1.TransferEvent, orderedAt, cursor string) {
	start, transfer := len(e.text), event.GetTransfer()
	e.addNumber("height", event.GetHeight())
	e.addNumber("position", uint64(event.GetPosition()))
	e.addString("time", orderedAt)
	e.addString("status", getEnumName(event.GetStatus(), pollardv1.Status_name))
	e.addNonemptyString("reason", event.GetReason())
	e.addString("kind", getEnumName(transfer.GetKind(), pollardv1.Kind_name))
	e.addString("id", transfer.GetId())
	e.addNumber("from", transfer.GetFrom())
	e.addNumber("to", transfer.GetTo())
	e.addNumber("amount", transfer.GetAmount())
	e.addString("reference", transfer.GetReference())
	e.addNonzeroNumber("code", uint64(transfer.GetCode()))
	e.addNonemptyString("external_id", transfer.GetExternalId())
	if len(transfer.GetCredits()) > 0 {
		e.addName("credits")
		e.text = append(e.text, encodeJSON(transfer.GetCredits())...)
	}
	e.addTargets(transfer)
	e.addNonzeroNumber("account", event.GetAccount())
	e.addNonzeroNumber("refunder", transfer.GetRefunder())
	e.addTransferFlags(transfer)
	e.addNonzeroNumber("counterparty", transfer.GetCounterparty())
	e.addNonzeroNumber("escrow_account", event.GetEscrowAccount())
	e.addLoss(event.GetLoss())
	if event.GetLimits() != nil {
		e.addChangedLimits(event.GetLimits().ProtoReflect())
	}
	e.addOptionalNumber("account_code", event.AccountCode)
	e.addOptionalNumber("cause", event.Cause)
	e.addString("caller", event.GetCaller())
	e.addNonemptyString("cursor", cursor)
	e.closeObject(start)
}

func (e *lineEncoder) addEventText(event *pollardv1.TransferEvent, orderedAt, cursor string) {
	transfer := event.GetTransfer()
	e.text = append(e.text, orderedAt...)
	e.addNumber("height", event.GetHeight())
	e.text = append(append(e.text, ' '), getEnumName(event.GetStatus(), pollardv1.Status_name)...)
	e.text = append(append(e.text, ' '), getEnumName(transfer.GetKind(), pollardv1.Kind_name)...)
	e.text = append(append(e.text, " id="...), transfer.GetId()...)
	e.addNumber("from", transfer.GetFrom())
	e.addOperationText(event, event.GetLimits().ProtoReflect())
	e.addLoss(event.GetLoss())
	e.addNonemptyString("cursor", cursor)
}

func (e *lineEncoder) addLoss(loss *pollardv1.LossEvent) {
	if loss != nil {
		e.addNumber("shard", uint64(loss.GetShard()))
		e.addNumber("first_height", loss.GetFirstHeight())
	}
}

// addOperationText adds the fields that follow the operation's identity. limits is as for addChangedLimits, or a nil message.
func (e *lineEncoder) addOperationText(event *pollardv1.TransferEvent, limits protoreflect.Message) {
	transfer := event.GetTransfer()
	e.addNumber("to", transfer.GetTo())
	e.addNumber("amount", transfer.GetAmount())
	for _, credit := range transfer.GetCredits() {
		e.addNumber("credit", credit.GetTo())
		e.text = appendDecimal(append(e.text, ':'), credit.GetAmount())
	}
	e.addNonzeroNumber("account", event.GetAccount())
	e.addNonzeroNumber("refunder", transfer.GetRefunder())
	e.addNonzeroNumber("code", uint64(transfer.GetCode()))
	e.addOptionalNumber("account_code", event.AccountCode)
	e.addOptionalNumber("cause", event.Cause)
	e.addNonzeroNumber("counterparty", transfer.GetCounterparty())
	e.addNonzeroNumber("escrow_account", event.GetEscrowAccount())
	if limits.IsValid() {
		e.addChangedLimits(limits)
	}
	e.addTransferFlags(transfer)
	e.addNonemptyString("reason", event.GetReason())
	e.addTargets(transfer)
	e.addNonemptyString("reference", transfer.GetReference())
	e.addNonemptyString("external_id", transfer.GetExternalId())
	e.addNonemptyString("caller", event.GetCaller())
}

func (e *lineEncoder) addTransferFlags(transfer *pollardv1.Transfer) {
	e.addFlag("linked", transfer.GetLinked())
	e.addFlag("force", transfer.GetForce())
	e.addFlag("keep_open", transfer.GetKeepOpen())
	e.addFlag("up_to", transfer.GetUpTo())
}

func (e *lineEncoder) addTargets(transfer *pollardv1.Transfer) {
	if transfer.GetExpiresAt() != nil {
		e.addString("expires_at", transfer.GetExpiresAt().AsTime().Format(statementTimeLayout))
	}
	e.addNonemptyString("hold_id", transfer.GetHoldId())
	e.addNonemptyString("payment_id", transfer.GetPaymentId())
}

// addChangedLimits adds the fields of ChangedLimits that are set in limits, which may also be a LimitChange. In text, a removed
// limit has the value none.
func (e *lineEncoder) addChangedLimits(limits protoreflect.Message) {
	changedFields := new(pollardv1.ChangedLimits).ProtoReflect().Descriptor().Fields()
	for index := range changedFields.Len() {
		field := limits.Descriptor().Fields().ByName(changedFields.Get(index).Name())
		switch name, isRemoval := strings.CutPrefix(string(field.Name()), "remove_"); {
		case !limits.Has(field):
		case !isRemoval:
			e.addNumber(name, limits.Get(field).Uint())
		case e.isJSON:
			e.addFlag(string(field.Name()), true)
		default:
			e.addName(name)
			e.text = append(e.text, "none"...)
		}
	}
}
