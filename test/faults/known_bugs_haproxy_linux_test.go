package faults

import (
	"encoding/csv"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// readStatistic returns a column of the row for one server of a backend. HAProxy names the backend's own row BACKEND.
type readStatistic func(backend, server, column string) string

// startObservedHAProxy is startHAProxy with access to its statistics.
func (c *testCluster) startObservedHAProxy(address string, replacements ...string) (waitForHealthChecks, readStatistic) {
	statsAddress := c.findFreeAddress()
	waitForReadyNodes := startHAProxy(c, address, append(replacements, "\nglobal\n", "\nglobal\nstats socket "+statsAddress+"\n")...)
	return waitForReadyNodes, func(backend, server, column string) (value string) {
		c.waitUntil(func() error {
			connection, err := net.Dial("tcp", statsAddress)
			if err != nil {
				return err
			}
			defer connection.Close()
			fmt.Fprintln(connection, "show stat")
			rows, err := csv.NewReader(connection).ReadAll()
			index := slices.IndexFunc(rows, func(row []string) bool { return row[0] == backend && row[1] == server })
			if index < 0 {
				return fmt.Errorf("HAProxy's statistics lack %s/%s (error: %v)", backend, server, err)
			}
			value = rows[index][slices.Index(rows[0], column)]
			return nil
		})
		return value
	}
}

// The two checks share one cluster.
func TestKnownBugHAProxy(t *testing.T) {
	runIfSelected(t, false)
	c := startCluster(t, scenario{})
	c.waitForProgress()
	invalidCertificateError, fallbackError := c.checkInvalidCertificateFailsChecks(), c.checkClientLeavesFallbackBackend()
	c.finishWorkload()
	t.Run("ChecksFailForAnInvalidCertificate", func(t *testing.T) {
		knownbug.ExpectFailure(t, "passes the checks", invalidCertificateError)
	})
	t.Run("ClientLeavesTheFallbackBackendAfterAnOutage", func(t *testing.T) {
		knownbug.ExpectFailure(t, "still uses a fallback backend", fallbackError)
	})
}

// checkInvalidCertificateFailsChecks lets a node with the certificate of node-1 answer at the address of node-2.
func (c *testCluster) checkInvalidCertificateFailsChecks() error {
	_, read := c.startObservedHAProxy(c.findFreeAddress(), "node2.example.com:7422", strings.TrimPrefix(c.GetProcess("node-1").Endpoint, "https://"))
	var status string
	c.waitUntil(func() error {
		// L6RSP is a failed TLS handshake. A running check adds a prefix.
		status = strings.TrimPrefix(read("slow_nodes", "node-2", "check_status"), "* ")
		if status != "L7OK" && status != "L6RSP" {
			return fmt.Errorf("the check of node-2 has status %q, expected L7OK or L6RSP", status)
		}
		return nil
	})
	if status == "L7OK" {
		return fmt.Errorf("a node with another node's certificate passes the checks with %s, expected L6RSP", status)
	}
	return nil
}

// checkClientLeavesFallbackBackend connects during an ordering outage. The fallback backends notice a silent node only after 5 s.
func (c *testCluster) checkClientLeavesFallbackBackend() error {
	const minTunnelAge = time.Minute
	address, plainClient := c.findFreeAddress(), c.newHTTP2Client()
	waitForReadyNodes, read := c.startObservedHAProxy(address)
	callNode := func() error {
		response, err := plainClient.Get("https://" + address + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	c.pauseProcesses(c.listNames("orderer")[:3]...)
	waitForReadyNodes()
	connectionTime := time.Now()
	c.waitUntil(callNode)
	c.healCluster()
	// On a busy machine, the short checks of ready_nodes may never pass. HAProxy then prefers slow_nodes to all_nodes.
	c.waitUntil(func() error {
		if status := read("slow_nodes", "BACKEND", "status"); status != "UP" {
			return fmt.Errorf("slow_nodes has status %s, expected UP", status)
		}
		return nil
	})
	for range 3 {
		c.waitUntil(callNode)
	}
	if read("all_nodes", "BACKEND", "scur") != "0" {
		return fmt.Errorf("%s after it connected, and with ready nodes, the client still uses a fallback backend", time.Since(connectionTime))
	}
	if time.Since(connectionTime) >= minTunnelAge {
		c.finishWorkload()
		c.t.Skipf("the recovery took over %s, after which a node ends any tunnel", minTunnelAge)
	}
	return nil
}
