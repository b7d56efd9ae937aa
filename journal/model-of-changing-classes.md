# A model of changing classes

Most wrong answers of the released version lay where two features meet, and no seed of the simulator combined them.
`ChangingClassesModelTest` generates versions of one application, and compares random deployments, migrations, restores and recoveries with plain Java objects.
