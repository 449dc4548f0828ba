package admin

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// recoveryFixture answers the surveys of a cluster in which only node-1 is silent. It answers no later step.
type recoveryFixture struct {
	*remoteFixture
	hasLeader bool
	// afterSurvey, if set, runs before the replies of each survey arrive.
	afterSurvey func()
	isFenced    bool
}

func newRecoveryFixture(t *testing.T, hasLeader bool) *recoveryFixture {
	f := &recoveryFixture{remoteFixture: newRemoteFixtureAtVersion(t, version.V5), hasLeader: hasLeader}
	f.ctx = auth.WithCaller(t.Context(), &auth.Caller{Name: "root"})
	genesis := f.model.view.Config
	f.service.Recovery = RecoveryBackend{GetKnownConfig: func() *wire.Config { return genesis }, RunRound: f.runRound, DrawRandom: f.model.random.Uint64}
	return f
}

func (f *recoveryFixture) runRound(round forcedrecovery.Round, done func(forcedrecovery.Replies)) {
	if round.Request.GetStep() != wire.ForcedRecoveryRequest_STEP_SURVEY {
		f.isFenced = true
		done(nil)
		return
	}
	config := proto.CloneOf(f.model.view.Config)
	replies := forcedrecovery.Replies{"orderer-1": {
		State: &wire.RecoveryReply{HasLeader: f.hasLeader, Position: &wire.LogPosition{Term: 1, Index: 1}},
		Tail:  &wire.LogTail{Config: config, Tips: make([]*wire.ShardTip, len(config.GetPlacements()))},
	}}
	for _, node := range config.GetNodes()[1:] {
		replies[node.GetName()] = new(wire.ForcedRecoveryReply)
	}
	if f.afterSurvey != nil {
		f.afterSurvey()
	}
	done(replies)
}

func (f *recoveryFixture) recoverCluster() error {
	return CallAtConfigVersion(f.model.t.Context(), func(ctx context.Context) error {
		return getError(f.admin.RecoverCluster(ctx, &pollardv1.RecoverClusterRequest{Lost: []string{"node-1"}}))
	})
}

func (f *recoveryFixture) replaceLostNode() {
	requireNoError(f.model.t, getError(f.service.RegisterProcess(f.ctx, &pollardv1.RegisterProcessRequest{
		Role: "node", Name: "node-1", Address: "new:1", Zone: "zone-0", Endpoint: "https://new:2", Replace: true, EnrollmentId: pki.GenerateEnrollmentID(),
	})))
}

func TestRecoveryDoesNotRetireAReplacementThatIsRegisteredAfterItsSurvey(t *testing.T) {
	f := newRecoveryFixture(t, true)
	f.afterSurvey = f.replaceLostNode
	err := getError(f.service.RecoverCluster(f.ctx, &pollardv1.RecoverClusterRequest{Lost: []string{"node-1"}}))
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || chain.IsLost(f.model.view.Config, "node-1") {
		t.Errorf("the call returns %v with the nodes %v, expected a refusal that keeps the replacement", err, f.model.view.Config.GetNodes())
	}
}

func TestLateRecoveryWithoutALeaderDoesNotRetireAReplacement(t *testing.T) {
	f := newRecoveryFixture(t, true)
	requireNoError(t, f.recoverCluster())
	f.replaceLostNode()
	f.hasLeader = false
	for _, replay := range f.replays {
		requireNoError(t, replay().Body.Close())
	}
	if f.isFenced {
		t.Error("a late call has fenced the survivors, expected a refusal")
	}
	if err := f.recoverCluster(); !f.isFenced {
		t.Errorf("a new call returns %v, expected it to fence the survivors", err)
	}
}

func TestRecoveryRefusesATokenThatOnlyTheLongestLogRevokes(t *testing.T) {
	f := newRecoveryFixture(t, false)
	requireNoError(t, getError(f.service.CreateToken(newAdminContext(t), &pollardv1.CreateTokenRequest{Token: &pollardv1.Token{Name: "next", Scopes: []string{"admin"}}})))
	requireNoError(t, getError(f.service.RevokeToken(newAdminContext(t), &pollardv1.RevokeTokenRequest{Name: "root"})))
	if err := f.recoverCluster(); f.isFenced || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the call returns %v, and isFenced is %v, expected a refusal of the token", err, f.isFenced)
	}
}

func TestNodeThatKnowsOnlyTheGenesisOfAnUpgradedClusterRecoversIt(t *testing.T) {
	for _, activeVersion := range []uint32{version.V4, version.V5} {
		f := newRecoveryFixture(t, false)
		genesis := proto.CloneOf(f.model.view.Config)
		genesis.ActiveVersion = version.V4
		f.service.Recovery.GetKnownConfig = func() *wire.Config { return genesis }
		f.model.processes = map[string]discovery.Process{"orderer-1": {Hello: &wire.Hello{MinVersion: activeVersion, MaxVersion: version.V5}}}
		if err := f.recoverCluster(); f.isFenced != (activeVersion == version.V5) {
			t.Errorf("in cluster version %d the call returns %v, and isFenced is %v", activeVersion, err, f.isFenced)
		}
	}
}

// distantLocation fails each listing whose deadline is less than a minute away.
type distantLocation struct{ objectstore.Store }

func (l distantLocation) ListChildren(ctx context.Context, directory string) (objectstore.Listing, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < time.Minute {
		return nil, context.DeadlineExceeded
	}
	return l.Store.ListChildren(ctx, directory)
}

func TestRecoveryNeedsTheLocationOrAWaiver(t *testing.T) {
	for _, test := range []struct {
		timeout  time.Duration
		isWaived bool
		// expectedError is "" if the call fences the survivors.
		expectedError string
	}{
		{time.Minute, false, context.DeadlineExceeded.Error()},
		{time.Hour, false, location.ErrNoBackup.Error()},
		{time.Minute, true, ""},
	} {
		f := newRecoveryFixture(t, false)
		f.model.view.Config.History = &wire.HistoryConfig{Location: "history"}
		f.service.Recovery.OpenLocation = func(name string) (objectstore.Store, error) { return distantLocation{objectstoretest.New(name)}, nil }
		ctx, cancel := context.WithTimeout(f.ctx, test.timeout)
		err := getError(f.service.RecoverCluster(ctx, &pollardv1.RecoverClusterRequest{Lost: []string{"node-1"}, WaiveLocationCheck: test.isWaived}))
		cancel()
		if f.isFenced != test.isWaived || !test.isWaived && (connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%+v: the call returns %v, and isFenced is %v", test, err, f.isFenced)
		}
	}
}
