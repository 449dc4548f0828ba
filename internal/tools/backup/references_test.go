package backup

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectinprocess"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

type nodeWithoutTable struct{ *fakeCluster }

func (nodeWithoutTable) ReadImportedReferences(context.Context, *pollardv1.ReadImportedReferencesRequest) (*pollardv1.ReadImportedReferencesResponse, error) {
	return new(pollardv1.ReadImportedReferencesResponse), nil
}

// rotatingClient sends each attempt to the next node. hasTable has an element for each.
type rotatingClient struct {
	fakeClient
	hasTable     []bool
	attemptCount int
}

func (c *rotatingClient) Call(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	for {
		server := connect.NewServer()
		pollardv1connect.RegisterLedgerServiceHandler(server, c.fakeCluster)
		c.attemptCount++
		if c.hasTable[c.attemptCount%len(c.hasTable)] {
			pollardv1connect.RegisterBackupServiceHandler(server, c.fakeCluster)
		} else {
			pollardv1connect.RegisterBackupServiceHandler(server, nodeWithoutTable{c.fakeCluster})
		}
		if err := request(ctx, connect.NewClient(connectinprocess.New(server))); err == nil || connect.CodeOf(err) != connect.CodeUnavailable {
			return err
		}
	}
}

func TestBackupHasTheWholeTableOfReferencesIfANodeHasIt(t *testing.T) {
	type backupRun struct {
		hasTable []bool
		isRepair bool
	}
	for name, runs := range map[string][]backupRun{
		"alternating nodes":        {{hasTable: []bool{true, false}}},
		"one node of three":        {{hasTable: []bool{false, false, true}}},
		"table in a later run":     {{hasTable: []bool{false}}, {hasTable: []bool{true}}},
		"repair without the table": {{hasTable: []bool{true}}, {hasTable: []bool{false}, isRepair: true}},
	} {
		cluster, objects := newFakeCluster(t, 1, 3), objectstoretest.New("backup")
		var parts []string
		for _, run := range runs {
			options := cluster.newOptions(objects)
			options.Cluster = &rotatingClient{fakeClient: fakeClient{cluster}, hasTable: run.hasTable}
			if run.isRepair {
				_, err := Repair(t.Context(), options)
				requireNoError(t, err)
			}
			result, err := Write(t.Context(), options)
			requireNoError(t, err)
			parts, err = result.ListReferenceParts(t.Context())
			requireNoError(t, err)
			if lacksReferences, err := result.LacksReferences(t.Context()); err != nil || lacksReferences != (len(parts) == 0) {
				t.Errorf("%s: with the parts %q, LacksReferences returns %t and the error %v", name, parts, lacksReferences, err)
			}
		}
		if len(parts) != 2 {
			t.Errorf("%s: the backup lists the parts %q, expected 2", name, parts)
		}
	}
}

func (c *fakeCluster) FindAccounts(context.Context, *pollardv1.FindAccountsRequest) (*pollardv1.FindAccountsResponse, error) {
	return &pollardv1.FindAccountsResponse{Ids: []uint64{0}}, c.findErr
}

// TestReleaseFixtureDataOpensWhole covers an import from before format 3.
func TestBackupFailsWithoutTheTableOfAnUnreachableNode(t *testing.T) {
	notLoadedErr := connect.NewError(connect.CodeFailedPrecondition, "this node lacks the references")
	for name, test := range map[string]struct {
		findErr          error
		doesNodeReappear bool
		expectedMessage  string
	}{
		"no load":                       {findErr: notLoadedErr, expectedMessage: "is incomplete"},
		"node with the table reappears": {doesNodeReappear: true, expectedMessage: "is incomplete"},
		"failed lookup":                 {findErr: connect.NewError(connect.CodePermissionDenied, "injected failure"), expectedMessage: "injected failure"},
		"complete load":                 {},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, objects := newFakeCluster(t, 1, 3), objectstoretest.New("backup")
			cluster.findErr = test.findErr
			options, client := cluster.newOptions(objects), &rotatingClient{fakeClient: fakeClient{cluster}, hasTable: []bool{false}}
			options.Cluster = client
			result, err := Write(t.Context(), options)
			requireNoError(t, err)
			if count := cluster.requirePrefix(t, objects); count != len(cluster.Raw) {
				t.Errorf("the backup has %d blocks, expected %d", count, len(cluster.Raw))
			}
			client.hasTable[0] = test.doesNodeReappear
			isLoaded, err := result.CheckReferencesLoaded(t.Context(), client)
			if isLoaded != (test.expectedMessage == "") {
				t.Errorf("isLoaded is %t with the error %v", isLoaded, err)
			}
			if test.expectedMessage == "" {
				requireNoError(t, err)
			} else {
				requireErrorText(t, err, test.expectedMessage)
			}
		})
	}
}

func TestBackupAtHeight0FailsWithoutTheTable(t *testing.T) {
	cluster := newFakeCluster(t, 1, 0)
	cluster.findErr = connect.NewError(connect.CodeFailedPrecondition, "this node lacks the references")
	options := cluster.newOptions(objectstoretest.New("backup"))
	options.Cluster = &rotatingClient{fakeClient: fakeClient{cluster}, hasTable: []bool{false}}
	result, err := Write(t.Context(), options)
	requireNoError(t, err)
	_, err = result.CheckReferencesLoaded(t.Context(), options.Cluster)
	requireErrorText(t, err, "is incomplete")
}
