# A pod's annotations must take effect, and the scheduler must have counted what they reserve.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: farfence-pods
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE, UPDATE], resources: [pods]}
  matchConditions:
    - name: annotated
      expression: object.metadata.?annotations.orValue({}).exists(key, key.startsWith('farfence/'))
    - name: changed
      expression: oldObject == null || oldObject.metadata.?annotations.orValue({}) != object.metadata.?annotations.orValue({})
  variables:
    - name: names
      expression: object.metadata.annotations[?'farfence/containers'].orValue('').split(',').map(name, name.trim())
    - name: paged
      expression: >-
        (object.spec.containers + object.spec.?initContainers.orValue([])).filter(one, one.name in variables.names)
    - name: sizes
      expression: >-
        ['reserve', 'headroom', 'reserve-room'].map(name, object.metadata.annotations[?('farfence/' + name)].orValue('0'))
    - name: readable
      expression: variables.sizes.all(size, size.matches('^(0|[0-9]+[KMGT]i)$'))
  validations:
    - expression: object.spec.?runtimeClassName.orValue('') == 'farfence'
      message: "farfence's annotations need runtimeClassName: farfence"
    - expression: size(variables.paged) == size(variables.names)
      message: farfence/containers must name the pod's containers that are to be paged
    - expression: variables.readable
      message: write farfence/reserve, farfence/headroom and farfence/reserve-room as in 512Mi or 4Gi
    - expression: >-
        !variables.readable || variables.paged.all(one, !quantity(one.resources.?limits[?'farfence/cache'].orValue('0'))
            .isLessThan(quantity(variables.sizes[0]).add(quantity(variables.sizes[1]))))
      message: each paged container needs a limit of farfence/cache that covers farfence/reserve and farfence/headroom
    - expression: >-
        !variables.readable || variables.paged.all(one, !quantity(one.resources.?limits[?'farfence/room'].orValue('0'))
            .isLessThan(quantity(variables.sizes[2])))
      message: each paged container needs a limit of farfence/room that covers farfence/reserve-room
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: farfence-pods
spec:
  policyName: farfence-pods
  validationActions: [Deny]
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: farfence-nodes
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [nodes/status]}
  matchConditions:
    - name: by-a-host
      expression: request.userInfo.username == 'system:serviceaccount:farfence:farfence-host'
  validations:
    - expression: object.metadata.name in request.userInfo.?extra[?'authentication.kubernetes.io/node-name'].orValue([])
      message: a host may offer resources only on its own node
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: farfence-nodes
spec:
  policyName: farfence-nodes
  validationActions: [Deny]
