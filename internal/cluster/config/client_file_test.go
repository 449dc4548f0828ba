package config

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestDeletedEndpointStaysOutOfTheClientFile(t *testing.T) {
	for _, viaProxy := range []bool{false, true} {
		c := createTestCluster(t)
		edited := client.Config{Endpoints: []string{"https://n2.test:7422", "https://n3.test:7422"}, Token: "second", ViaProxy: viaProxy}
		requireNoError(t, datadir.WriteJSON(c.GetPath(ClientFile), edited))
		requireNoError(t, c.AddAuthority())
		for _, name := range []string{"node-3", "node-4"} {
			_, err := c.IssueProcess(&Member{Name: name, Role: wire.RoleNode, Host: name + ".test", Zone: "c"}, nil)
			requireNoError(t, err)
		}
		actual, err := client.LoadConfig(c.GetPath(ClientFile))
		requireNoError(t, err)
		trusted, err := c.encodeTrustedAuthorities()
		requireNoError(t, err)
		expected := []string{"https://n2.test:7422", "https://node-3.test:7422", "https://node-4.test:7422"}
		if viaProxy {
			expected = expected[:2]
		}
		if !slices.Equal(actual.Endpoints, expected) || actual.ViaProxy != viaProxy || actual.Token != edited.Token || actual.CACertificate != string(trusted) {
			t.Errorf("the client file is %+v, expected the endpoints %q, both authorities, and the other fields of %+v", actual, expected, edited)
		}
	}
}
