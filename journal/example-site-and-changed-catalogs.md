# The example's site, and changed catalogs

## Which waitlists is a student on?
Only sections store them, and `leaveWaitlist` enters at the section, from which the student cannot be reached.

| option | against it |
| --- | --- |
| A set in `Student` | Needs a follow-up for each expiry and departure |
| One watch of each section's waitlist | Every enrollment writes the section, so the site would repeat a read for each |
| A subscription to `offers` | Several sites would share its messages, and it has no waiting students |
| **An index in the site's memory, which may name too many sections** | Chosen. Each page reads those sections again. Another site's entries appear within a minute |

## Changing a final limit
`Course.capacity` and `Quota.limit` are final, so an enrollment reads them from the cached header and claims no unit for them. A mutable limit would add two claims to every enrollment.
A changed limit is therefore stored as a negative number of held seats. Enrollments and audits read the same fields as before.

## What the difference is taken from
The import compares with the live state, not with the previous files, so it stores no catalog and a rerun applies what is left. It cannot tell a student's own change of departments from the registrar's, so it applies neither.
On a busy machine, with 400,000 students on three nodes, 39,000 changed capacities and 10,000 new students took 24 s. That includes two reads of every student.
An enrollment of a new student that an interruption leaves out is listed by the next run, and not applied.
