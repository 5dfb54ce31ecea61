// @ts-check
// The page is drawn again as news comes, and a click must still reach what its user aimed at.
// So a table's rows keep their places while the pointer moves among them, and a click is dropped
// if it was a drawing, and not the user, that brought its target under the pointer.

/** In ms: how long rows stay after the pointer has come to rest, and how long it takes to see that something has changed. */
const holdFor = 10000, reactionTime = 600

/** How many pixels the pointer must move to have been aimed again. */
const slack = 8

/** @type {{x: number, y: number, at: number} | undefined} */
let pointer
/** @type {{x: number, y: number, at: number, target: string | null} | undefined} Where and when a drawing last changed the pointer's target. */
let shift

/** Returns what a click would do. The bar at the top never moves. */
function target() {
  const control = pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest(':is(main, dialog) :is(a, button)')
  return control ? control.getAttribute('href') ?? control.getAttribute('aria-label') ?? control.textContent : null
}

/**
 * Reports whether an element's children must keep their places. Rows that answer an earlier question need not.
 * @param {Node} parent
 */
export const isHeld = parent =>
  parent instanceof Element && parent.matches('tbody:hover:not([aria-busy=true] *)') && Date.now() - (pointer?.at ?? 0) < holdFor

/** @param {() => void} draw */
export function watchTarget(draw) {
  const before = target()
  draw()
  if (pointer && target() !== before) shift = { ...pointer, at: Date.now(), target: target() }
}

/** @param {() => void} dropped is called for each click that is dropped */
export function guardClicks(dropped) {
  addEventListener('pointermove', ({ clientX: x, clientY: y }) => { pointer = { x, y, at: Date.now() } })
  addEventListener('click', event => {
    if (!shift || event.detail === 0 || target() === null || target() !== shift.target) return // a key's click goes to the focus, which follows its row
    const unmoved = Math.hypot(event.clientX - shift.x, event.clientY - shift.y) < slack
    const justNow = Date.now() - shift.at < reactionTime
    if (!justNow) shift = undefined // so that the user can insist
    if (!unmoved && !justNow) return
    event.preventDefault()
    event.stopPropagation()
    dropped()
  }, { capture: true })
}
