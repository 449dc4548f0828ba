package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	callTimeout = time.Minute
	// retryDelay follows a refusal, and a failure of every endpoint.
	retryDelay = 250 * time.Millisecond
)

type client struct {
	Endpoints     []string `json:"endpoints"`
	Token         string   `json:"token"`
	CACertificate string   `json:"ca_certificate"`

	http *http.Client
}

// response has the fields of both methods' responses that the checks use.
type response struct {
	Receipts []struct {
		Status, Reason string
		RetryAfterMs   int
	}
	Accounts []struct {
		Balance int64 `json:",string"`
	}
}

func newClient(configPath string, attemptTimeout time.Duration) (*client, error) {
	text, err := os.ReadFile(configPath)
	if err != nil {
		return nil, err
	}
	c, roots := &client{}, x509.NewCertPool()
	if err := json.Unmarshal(text, c); err != nil {
		return nil, fmt.Errorf("%s: %w", configPath, err)
	}
	roots.AppendCertsFromPEM([]byte(c.CACertificate))
	transport := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}}
	c.http = &http.Client{Transport: transport, Timeout: attemptTimeout}
	return c, nil
}

// pay returns nil once a payment of 1 is final.
func (c *client) pay(firstEndpoint int, id string, payer, payee int) error {
	request := fmt.Sprintf(`{"transfers": [{"id": %q, "from": %d, "to": %d, "amount": 1}]}`, id, payer, payee)
	answer, err := c.callUntil(firstEndpoint, "CreateTransfers", request, func(answer *response) bool {
		receipt := answer.Receipts[0]
		time.Sleep(time.Duration(receipt.RetryAfterMs) * time.Millisecond)
		return receipt.Status == "STATUS_FINAL" || receipt.Status == "STATUS_REJECTED"
	})
	if err == nil && answer.Receipts[0].Status != "STATUS_FINAL" {
		return fmt.Errorf("WRONG: payment %s of account %d has the receipt %+v, expected a final one", id, payer, answer.Receipts[0])
	}
	return err
}

func (c *client) readBalances(firstEndpoint, payer, payee int) ([]int64, error) {
	answer, err := c.callUntil(firstEndpoint, "GetAccounts", fmt.Sprintf(`{"ids": [%d, %d]}`, payer, payee), func(*response) bool { return true })
	if err != nil {
		return nil, err
	}
	return []int64{answer.Accounts[0].Balance, answer.Accounts[1].Balance}, nil
}

// callUntil tries the endpoints in turn, until isDone accepts a response or callTimeout has passed.
func (c *client) callUntil(firstEndpoint int, method, request string, isDone func(*response) bool) (*response, error) {
	for attempt, startedAt := 0, time.Now(); ; attempt++ {
		answer, status, err := c.sendRequest(c.Endpoints[(firstEndpoint+attempt)%len(c.Endpoints)], method, request)
		switch {
		case err == nil && isDone(answer):
			return answer, nil
		case time.Since(startedAt) > callTimeout:
			return nil, fmt.Errorf("%s %s has no outcome after %s: the last attempt gave %+v and %w", method, request, callTimeout, answer, err)
		case status == http.StatusTooManyRequests, (attempt+1)%len(c.Endpoints) == 0:
			time.Sleep(retryDelay)
		}
	}
}

func (c *client) sendRequest(endpoint, method, body string) (_ *response, status int, _ error) {
	request, err := http.NewRequest(http.MethodPost, endpoint+"/pollard.v1.LedgerService/"+method, strings.NewReader(body))
	if err != nil {
		return nil, 0, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(c.http.Timeout.Milliseconds(), 10))
	reply, err := c.http.Do(request)
	if err != nil {
		return nil, 0, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err != nil {
		return nil, reply.StatusCode, err
	}
	if reply.StatusCode != http.StatusOK {
		return nil, reply.StatusCode, fmt.Errorf("HTTP %d: %s", reply.StatusCode, text)
	}
	answer := &response{}
	return answer, reply.StatusCode, json.Unmarshal(text, answer)
}
