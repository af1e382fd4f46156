// Command typeids gives the ID fields in generated protobuf code their named types, such as protocol.DiskID.
// It rewrites the files that are its arguments; `make generate` runs it after protoc.
//
// Neither generator has an option for a field's Go type. The protobuf runtime selects its codecs by reflect.Kind,
// so a named uint32 changes no encoding.
package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"regexp"
	"strings"
)

var idFieldPattern = regexp.MustCompile(`(Bucket|Disk|Group|Node|Shard)Ids?$`)

// getIDType returns the type of the uint32 values in a field, or "" if they are not IDs.
// The name of a map with IDs as its keys ends in, for example, by_disk_id.
func getIDType(messageName, fieldName string) string {
	if fieldName == "Id" {
		fieldName = messageName + fieldName
	}
	match := idFieldPattern.FindStringSubmatch(fieldName)
	if match == nil {
		return ""
	}
	return match[1] + "ID"
}

// rewriter holds the qualifier of the ID types in one file.
type rewriter struct{ qualifier string }

// replaceTypes replaces uint32 in node, which is code for one field.
func (r rewriter) replaceTypes(node ast.Node, messageName, fieldName string) {
	idType := getIDType(messageName, fieldName)
	if idType == "" {
		return
	}
	for child := range ast.Preorder(node) {
		identifier, isIdentifier := child.(*ast.Ident)
		if isIdentifier && (identifier.Name == "uint32") {
			identifier.Name = r.qualifier + idType
		}
	}
}

// findFieldName returns the first field of the receiver m that node selects, or "".
func findFieldName(node ast.Node) string {
	for child := range ast.Preorder(node) {
		selector, isSelector := child.(*ast.SelectorExpr)
		if isSelector && (types.ExprString(selector.X) == "m") {
			return selector.Sel.Name
		}
	}
	return ""
}

func (r rewriter) rewriteMethod(method *ast.FuncDecl) {
	messageName := types.ExprString(method.Recv.List[0].Type)
	switch method.Name.Name {
	case "CloneVT":
		for _, statement := range method.Body.List {
			r.replaceTypes(statement, messageName, findFieldName(statement))
		}
	case "UnmarshalVT":
		for node := range ast.Preorder(method) {
			_, isCase := node.(*ast.CaseClause)
			if isCase {
				r.replaceTypes(node, messageName, findFieldName(node))
			}
		}
	default:
		r.replaceTypes(method, messageName, strings.TrimPrefix(method.Name.Name, "Get"))
	}
}

func (r rewriter) rewriteType(declaration *ast.TypeSpec) {
	message, isStruct := declaration.Type.(*ast.StructType)
	if !isStruct {
		return
	}
	for _, field := range message.Fields.List {
		r.replaceTypes(field, declaration.Name.Name, field.Names[0].Name)
	}
}

func rewriteFile(path string) error {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, nil, parser.ParseComments)
	if err != nil {
		return err
	}
	var r rewriter
	if file.Name.Name != "protocol" {
		r.qualifier = "protocol."
	}
	for node := range ast.Preorder(file) {
		switch declaration := node.(type) {
		case *ast.TypeSpec:
			r.rewriteType(declaration)
		case *ast.FuncDecl:
			if declaration.Recv != nil {
				r.rewriteMethod(declaration)
			}
		}
	}
	var output bytes.Buffer
	err = format.Node(&output, fileSet, file)
	if err != nil {
		return err
	}
	return os.WriteFile(path, output.Bytes(), 0o600)
}

func main() {
	for _, path := range os.Args[1:] {
		err := rewriteFile(path)
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
}
