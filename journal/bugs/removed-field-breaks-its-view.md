# Removing a field broke a stored view of it

**Found by** an independent tester. A field held `unmodifiableList(items)`. A deployment removed `items` without a warning, and every read of the view was rejected.

**Cause.** A view stores only the id of its source, and the check did not know which fields can be views.

**Fix.** `ViewSurvey` finds them in the bytecode, the descriptor remembers them across versions, and the removal is refused unless `--drop` names the view.
Copying the elements during the deployment was considered, but the new version lacks the source's type. A source of any type now
keeps its views when it is assigned, since a deployment can remove its `final`.

**Cost.** A field that a setter assigns can be mistaken for a view. The confirmation erases nothing.

**Test.** `StoredViewTest`.
