package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
)

// findHiddenSideEffects returns the lines of the if and switch statements whose initializer neither declares variables nor assigns err.
func findHiddenSideEffects(t *testing.T, path string, source any) (lines []int) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	if ast.IsGenerated(file) {
		return nil
	}
	for node := range ast.Preorder(file) {
		var initializer ast.Stmt
		switch statement := node.(type) {
		case *ast.IfStmt:
			initializer = statement.Init
		case *ast.SwitchStmt:
			initializer = statement.Init
		}
		if initializer != nil && !isDeclarationOrErrorAssignment(initializer) {
			lines = append(lines, fileSet.Position(initializer.Pos()).Line)
		}
	}
	return lines
}

func isDeclarationOrErrorAssignment(statement ast.Stmt) bool {
	assignment, isAssignment := statement.(*ast.AssignStmt)
	if !isAssignment {
		return false
	}
	last, isIdentifier := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	return assignment.Tok == token.DEFINE || isIdentifier && last.Name == "err"
}

func TestInitializersHideNoSideEffect(t *testing.T) {
	const example = `package example
func run() {
	if cancel(); isDone {}
	if count++; count > 1 {} else if total = 0; isDone {}
	switch total += 1; {}
	if value := read(); value > 0 {} else if value, err = parse(); err != nil {}
}`
	if actual, expected := findHiddenSideEffects(t, "example.go", example), []int{3, 4, 4, 5}; !slices.Equal(actual, expected) {
		t.Fatalf("the example has findings in the lines %v, expected %v", actual, expected)
	}
	err := filepath.WalkDir(repositoryRoot, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return filepath.SkipDir
		}
		if err == nil && filepath.Ext(path) == ".go" {
			for _, line := range findHiddenSideEffects(t, path, nil) {
				t.Errorf("%s:%d: the initializer has a side effect, expected a statement of its own before the condition", path, line)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
