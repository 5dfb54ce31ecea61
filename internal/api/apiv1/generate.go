// Package apiv1 is the API's generated messages. Its source is proto/driftdesk/v1.
package apiv1

//go:generate sh -c "cd ../../.. && protoc -I proto --plugin=protoc-gen-go=`go tool -n protoc-gen-go` --plugin=protoc-gen-connect-go=`go tool -n protoc-gen-connect-go` --go_out=module=github.com/driftdesk/driftdesk:. --connect-go_out=module=github.com/driftdesk/driftdesk,package_suffix,simple:. driftdesk/v1/driftdesk.proto"
//go:generate sh -c "cd ../../.. && export GOBIN=`mktemp -d` && go install github.com/sudorandom/protoc-gen-connect-openapi@v0.25.8 && protoc -I proto --plugin=${DOLLAR}GOBIN/protoc-gen-connect-openapi --connect-openapi_out=path=openapi.yaml:proto driftdesk/v1/driftdesk.proto && rm -r ${DOLLAR}GOBIN"
