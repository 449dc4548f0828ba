package csvoutput

import "testing"

func TestEscapeFormula(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "order 7": "order 7", "a=b": "a=b", "=1+1": "'=1+1", " +1": "' +1", "-2": "'-2", "@A1": "'@A1",
		"\tx": "'\tx", "'quoted": "''quoted", "＝1": "'＝1",
	} {
		if actual := EscapeFormula(text); actual != expected {
			t.Errorf("EscapeFormula(%q) = %q, expected %q", text, actual, expected)
		}
	}
}
