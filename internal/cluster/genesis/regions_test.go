package genesis

import "testing"

func TestSpellingsOfARegionShareAGroup(t *testing.T) {
	m := &importer{regionGroups: map[string]uint32{}}
	for expected, spellings := range [][]string{{"U.S.A.", "USA"}, {"O'Fallon", "OFallon"}, {"North-East", "Northeast", "north east"}} {
		for _, spelling := range spellings {
			if group, err := m.findRegionGroup(spelling, 1); err != nil || int(group) != expected {
				t.Errorf("region %q has group %d and error %v, expected group %d", spelling, group, err, expected)
			}
		}
	}
}
