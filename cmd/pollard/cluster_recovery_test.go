package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
)

// recoveringNode finds two replacements, and records the registrations that it gets.
type recoveringNode struct {
	pollardv1connect.UnimplementedAdminServiceHandler
	registered []string
}

func (*recoveringNode) RecoverCluster(context.Context, *pollardv1.RecoverClusterRequest) (*pollardv1.RecoverClusterResponse, error) {
	return &pollardv1.RecoverClusterResponse{Replacements: []*pollardv1.RegisterProcessRequest{{Name: "orderer-1"}, {Name: "node-1"}}}, nil
}

func (n *recoveringNode) RegisterProcess(_ context.Context, request *pollardv1.RegisterProcessRequest) (*pollardv1.ChangeResponse, error) {
	n.registered = append(n.registered, request.GetName())
	return new(pollardv1.ChangeResponse), nil
}

func TestRecoverRegistersTheReplacementsThroughItsCoordinator(t *testing.T) {
	nodes, callCount := []*recoveringNode{{}, {}}, 0
	var connections []*connect.Client
	for _, node := range nodes {
		server, mux := connect.NewServer(), http.NewServeMux()
		pollardv1connect.RegisterAdminServiceHandler(server, node)
		connecthttp.Mount(mux, server)
		listener := httptest.NewServer(mux)
		t.Cleanup(listener.Close)
		connections = append(connections, connect.NewClient(connecthttp.NewTransport(listener.Client(), listener.URL)))
	}
	caller := &recoveryCaller{call: func(ctx context.Context, request func(context.Context, *connect.Client) error) error {
		callCount++
		return request(ctx, connections[(callCount-1)%len(connections)])
	}}
	command, lost := new(cobra.Command), []string{"orderer-1", "node-1"}
	command.SetContext(t.Context())
	if _, err := recoverCluster(command, caller, &pollardv1.RecoverClusterRequest{Lost: lost}, ""); err != nil || !slices.Equal(nodes[0].registered, lost) {
		t.Errorf("recoverCluster returns %v, and its coordinator has registered %v, expected %v", err, nodes[0].registered, lost)
	}
}
