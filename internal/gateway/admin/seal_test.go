package admin

import (
	"fmt"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestSealKeepsTheLocationThatItFirstNamed(t *testing.T) {
	m, s := newModel(t, 1, 3, 0, 3)
	m.view.Config.ActiveVersion = version.V4
	if _, err := s.SealChain(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "finish the upgrade first") {
		t.Errorf("in version 4 the error is %v", err)
	}
	m.view.Config.ActiveVersion = version.V5
	service := BackupService{Admin: s, OpenLocation: func(name string) (objectstore.Store, error) { return objectstoretest.New(name), nil }}
	for _, target := range []string{"/first", "/second"} {
		requireNoError(t, getError(service.SetHistory(t.Context(), &pollardv1.SetHistoryRequest{Settings: &pollardv1.HistorySettings{Location: target}})))
		if seal, err := s.SealChain(t.Context(), nil); err != nil || seal.GetLocation() != "/first" || m.view.Config.GetSeal().GetLocation() != "/first" {
			t.Errorf("with the location %s, the seal is %v and the error %v", target, seal, err)
		}
	}
}

func TestSetHistoryNeverResumesAReplacedCluster(t *testing.T) {
	for expected, prepare := range map[string]func(*wire.Config, *pollardv1.SetHistoryRequest, objectstore.Store){
		"no longer supported": func(_ *wire.Config, request *pollardv1.SetHistoryRequest, _ objectstore.Store) {
			request.Reclaim = true
		},
		"/fenced has fenced": func(config *wire.Config, _ *pollardv1.SetHistoryRequest, _ objectstore.Store) {
			config.History = &wire.HistoryConfig{Location: "/fenced", IsFenced: true}
		},
		"/sealed has fenced": func(config *wire.Config, _ *pollardv1.SetHistoryRequest, _ objectstore.Store) {
			config.History, config.Seal = &wire.HistoryConfig{Location: "/sealed"}, &wire.Seal{SuccessorGeneration: 7}
		},
		"not a valid successor": func(_ *wire.Config, _ *pollardv1.SetHistoryRequest, objects objectstore.Store) {
			requireNoError(t, objects.WriteObject(t.Context(), location.FormatSuccessorName(0), nil))
		},
	} {
		m, s := newModel(t, 1, 3, 0, 3)
		objects, request := objectstoretest.New("/history"), &pollardv1.SetHistoryRequest{Settings: &pollardv1.HistorySettings{Location: "/history"}}
		prepare(m.view.Config, request, objects)
		service := BackupService{Admin: s, OpenLocation: func(string) (objectstore.Store, error) { return objects, nil }}
		if _, err := service.SetHistory(t.Context(), request); !strings.Contains(fmt.Sprint(err), expected) || m.view.Config.GetHistory().GetLocation() == "/history" {
			t.Errorf("the error is %v and the history %v, expected %q and no change", err, m.view.Config.GetHistory(), expected)
		}
	}
}

func TestFencedClusterCannotFinishItsUpgrade(t *testing.T) {
	_, s := newModel(t, 1, 3, 0, 3)
	attempt := &activation{config: &wire.Config{History: &wire.HistoryConfig{Location: "/history", IsFenced: true}}}
	if err := s.runActivationSteps(t.Context(), []activationStep{(*Service).checkUnfenced}, attempt); !strings.Contains(fmt.Sprint(err), "/history has fenced this cluster") {
		t.Errorf("the error is %v", err)
	}
}
