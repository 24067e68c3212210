# The second checks of 0.6

## The fault run
