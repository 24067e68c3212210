# A test of the store failed on a starved machine

`test_two_of_five_rejoin_at_once_and_three_make_the_rest_stop` went on to wipe a disk that its member had not made yet.

The tests' wait for a member to vote took the others' word for one that answered too slowly, and they could still
have its status from before it was killed.

The wait now believes only what each member says of itself. The store is unchanged.

`tests/store/test_members.py`: that test, with six at a time on two busy cores.
