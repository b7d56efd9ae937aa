# Which members JSON has, and which ids a URL can name

A trial as a new user found three faults of the HTTP endpoint.

## Jackson annotations
A result's `@JsonIgnore String ssn` was returned, and `@JsonProperty("student_id")` had no effect. A class that says what its JSON omits must be believed.

**Rule: an annotation that hides or renames data is applied or refused.** `JacksonAnnotations` applies `@JsonIgnore`, `@JsonProperty` and `@JsonIgnoreProperties`, lists eight that do neither, and refuses the rest, including those of later Jackson versions.

| option | why not |
| --- | --- |
| Refuse every Jackson annotation | the three common ones are on most DTOs |
| Jackson's own introspection | it hides private fields, and instantiates the application's naming strategies outside any event's budget |
| Reflection | it silently omits an annotation whose class the node lacks, such as `@JsonNaming` of Jackson 2, and misses the classes that a jar bundles. The class files are read instead |
| Refuse in the class loader | a stored application would no longer start |

So `deploy` and the first `cluster start` refuse, and a request refuses a record or plain class of an application that arrived otherwise.
A hidden member in an argument gives 400. Jackson drops it, but a client that sent it before would then lose data silently.

**Cost.** A program that only has Java clients must remove `@JsonView` and the like from its value classes before its next deployment. Annotations are matched to fields by name, so `@JsonIgnore` on `getPassword` does not hide a field `hash`.
About 400 lines added, none removed.

## A component is added
`deploy` accepted it, Java clients kept working, and HTTP clients got 400 for the missing member.

**Rule: an omitted member has its default value,** as it has from an older Java client. The bytes already omit defaults, so the encoder only had to stop refusing.

| option | result |
| --- | --- |
| `deploy` asks for confirmation | the clients still fail |
| Only members that a deployment added may be omitted | exact, but the endpoint has only the jar. The history would have to be stored, downloaded and pinned with it, and two clusters with one jar would accept different requests |
| Only members of reference types | adding an `int` still breaks every client |
| Any member (chosen) | a forgotten member is `0` or `null`. A misspelled one still gives 400, and `required = true` or the constructor can demand one |

This alone would have made overloads ambiguous that were not: `{"value": 1}` now also fits a record with a further component. An overload with complete objects is therefore preferred.

## Ids
1,024 Chinese characters take 9,216 bytes in a URL, and the request line had 8 KiB. It now has 12 KiB, at most 4 MiB more for all connections.
Two more kinds of legal id could not be named. An unpaired surrogate is now accepted in WTF-8, checked by encoding it again, so each id still has one encoding.
Clients remove the segments `.` and `..` before sending, so the id can be in the query. It is part of a keyed request's hash there too.

**Tests.** `JacksonAnnotationsTest`, and 15 cases of `EventRoutesTest` that failed before.
