# A site with no standby confirmed a change of user, which a recovery undid

**Found by** a tester of the core, at 77613513. The fix of [forgotten-standby-after-move](forgotten-standby-after-move.md) caused it.

**How it showed.** A desktop at b listed c as a standby, though c had never heard of it. It was assigned on c's word alone. Then b was lost, and the desktop was recovered at a for its former user, whose token opened it.

**Cause.** Site c kept the handover in a record that knew no desktop, and rolls left such records out. So the registrar's name sync never got it. A first copy that never reaches its site leaves the same state.

**Fix.** A roll has those records too, with no epoch. A registrar takes their handovers, even before it knows the desktop, and so does the review of a restored site that has it.

**Cost.** None. A reader feared that such a handover could be applied to a later desktop of the same name. By a second reading it cannot: a recovery and a review each compare the desktop's ID first.

**Test.** `TestARegistrarCollectsAHandoverFromASiteThatNeverHeardOfItsDesktop` and `TestAReviewFindsAHandoverAtASiteThatNeverHeardOfItsDesktop`.
