# The checks of the promises
