package client_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
)

func TestUnansweredCreationNamesNoNilID(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ledger := openWithHandler(t, time.Minute, pollardv1connect.LedgerServiceCreateAccountsProcedure, func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	})
	receipt, creationError := ledger.CreateAccount(ctx, client.NewAccount{Reference: "customer-1", Unique: true})
	if creationError == nil {
		t.Fatal("the creation has succeeded without an answer")
	}
	if id := receipt.ToProto().GetId(); id != "" {
		t.Errorf("the receipt has the ID %s, expected none", id)
	}
	if text := creationError.Error(); strings.Contains(text, uuid.Nil.String()) || !strings.Contains(text, "repeat it unchanged") {
		t.Errorf("the error is %q, expected no ID and the advice to repeat the request", text)
	}
}
