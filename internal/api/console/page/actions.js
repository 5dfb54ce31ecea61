// @ts-check
// All that changes the cluster.

import { call } from './api.js'
import { byId, h, patch } from './dom.js'
import { ago, bytes, date, num, seconds, span, word } from './format.js'
import { button, figures, health, muted, notice, troubleOf } from './parts.js'
import { cluster, explain, href, poll, redraw } from './state.js'

/** @typedef {import('./dom.js').Child} Child */

const toastFor = 6000
const forecastEvery = 15000

const dialog = /** @type {HTMLDialogElement} */ (byId('dialog'))

/**
 * An open dialog. Each of its actions returns what to tell the operator, and the first is the default.
 * Once moot says why there is nothing left to decide, that is shown in their place.
 * @typedef {{title: string, body: () => Child[], moot?: () => string | undefined, actions: [label: string, act: () => Promise<string>][], busy?: boolean, error?: string}} Question
 */

/** @type {Question | undefined} */
let question
let toastTimer = 0

/** @param {string} text */
export function toast(text) {
  byId('toast').textContent = text
  clearTimeout(toastTimer)
  toastTimer = setTimeout(() => byId('toast').replaceChildren(), toastFor)
}

/** @param {Question} q */
export function ask(q) {
  question = q
  redraw()
}

function dismiss() {
  question = undefined
  dialog.close()
  redraw()
}

dialog.addEventListener('cancel', dismiss)

export function drawDialog() {
  const q = question
  if (!q) return patch(dialog, [])
  if (!cluster.role) return dismiss()
  const moot = q.busy ? undefined : q.moot?.()
  /** @param {() => Promise<string>} act */
  async function perform(act) {
    if (!q || q.busy || moot) return
    Object.assign(q, { busy: true, error: '' })
    redraw()
    try {
      toast(await act())
      if (question === q) dismiss()
    } catch (error) {
      Object.assign(q, { busy: false, error: explain(error) })
      redraw()
    }
  }
  const [[label, act], ...others] = q.actions
  patch(dialog, [h('form', { 'aria-busy': String(Boolean(q.busy)), onsubmit: event => { event.preventDefault(); perform(act) } },
    h('h2', { id: 'dialog-title' }, q.title),
    h('div.body', {}, ...moot ? [notice('', moot)] : q.body()),
    h('div', { id: 'dialog-error', role: 'alert' }, q.error && notice('bad', q.error)),
    h('footer', {}, button('Close', dismiss), others.map(([text, other]) => button(text, () => perform(other))), !moot && h('button.primary', { id: 'confirm' }, label)))])
  if (!dialog.open) dialog.showModal()
}

/** @param {string} name @param {string} from @param {string} to */
function forecast(name, from, to) {
  const { value: f, error } = poll('ForecastMove', { name, to }, forecastEvery, undefined, from)
  if (!f) return h('p', {}, muted(error ? `No forecast: ${error}` : 'Watching the desktop for a forecast…'))
  if (f.alreadyThere) return notice('', 'It is already there.')
  if (f.refusal) return notice('bad', `It would be refused: ${f.refusal}`)
  return [f.wait && notice('warn', `It would have to wait: ${f.wait}`), f.duration && figures([
    ['Would send', bytes(num(f.bytes) + num(f.layerBytes))], ['Would take', span(seconds(f.duration))], ['Freeze', span(seconds(f.freeze))],
  ])]
}

/**
 * Reads a revision now, so that a dialog's orders hold only for their subject as it was when the dialog opened.
 * @param {() => Promise<{revision?: string}>} read
 */
function revisionFrom(read) {
  const look = () => read().then(answer => answer.revision)
  let revision = look()
  revision.catch(() => {}) // the order looks again, and reports the error
  return () => (revision = revision.catch(look))
}

/** @param {string} name */
export const revisionOf = name => revisionFrom(() => call('GetDesktop', { name }))

/** @param {string} target a site, or one of its nodes */
const revisionAt = target => revisionFrom(() => call('GetRevision', { site: target.split('/')[0] }))

/** @param {Desktop | undefined} d */
function replaces(d) {
  const m = d?.moves?.find(m => !m.ended)
  return h('div.alarms', { id: 'replaces' }, m && notice('warn', `It is already moving to ${m.toNode ?? m.to}, ${unasked(m) ? 'ahead of its user' : `at the request of ${m.byUser ? 'its user' : m.by ?? 'an operator'}`}. A new move replaces that one.`))
}

/** @param {Desktop | undefined} d */
const manner = d => d && (word(d.state) === 'stopped' ? 'The desktop is stopped, so only its disk moves, and it stays stopped.'
  : word(d.state) === 'asleep' ? 'The desktop is asleep, so its disk and its saved memory move, and it sleeps on.'
  : d.trouble ? troubleOf(d) : 'The desktop keeps running, but for a freeze at the end.')

/** @param {{name: string, site: string, host?: string}} desktop */
export function moveDesktop({ name, site, host }) {
  const nonce = crypto.getRandomValues(new Uint32Array(2)).join('-') // so that a repeat after an error starts no second move
  const seen = revisionOf(name)
  let to = ''
  /** @param {string} value @param {string | false} [mark] */
  const option = (value, mark) => h('option', { 'data-key': value, value, selected: value === to }, value ? value + (mark ? ` (${mark})` : '') : 'Choose…')
  // What has been chosen stays in the list, since the forecast and the order are about that.
  const elsewhere = () => cluster.sites.filter(k => k.site.name !== site || site === to)
    .map(k => option(k.site.name, k.site.name === site ? 'it is there now' : k.site.draining ? 'under a drain' : health(k) !== 'healthy' && health(k)))
  const nearby = () => cluster.sites.flatMap(k => (k.site.nodes ?? []).filter(n => n.name === to || k.site.name === site && n.up && n.name !== host))
    .map(n => option(n.name, n.name === host ? 'it is there now' : !n.up ? 'down' : n.draining && 'under a drain'))
  function now() {
    const d = poll('GetDesktop', { name }, 1000).value?.desktop
    if (d) ({ site, host } = d) // someone else may have moved it
    return d
  }
  ask({
    title: `Move ${name}`,
    body: () => [
      replaces(now()),
      h('label', {}, `From ${host ?? site} to`, h('select', { id: 'to', required: true, onchange: event => { to = event.target.value; redraw() } },
        option(''), h('optgroup', { label: 'Another site' }, elsewhere()), h('optgroup', { label: 'A node of this site' }, nearby()))),
      h('div.forecast', { id: 'forecast' }, to ? forecast(name, host ?? site, to) : h('p', {}, muted(manner(now())))),
    ],
    actions: [
      ['Move', async () => {
        const { move } = await call('RequestMove', { id: `${nonce}-${to.replace('/', '-')}`.slice(0, 128), name, to, seen: await seen() })
        if (['superseded', 'refused'].includes(word(move.state))) throw new Error(`It was not moved: ${move.reason}. Close this, and look at where it is now.`)
        location.hash = href('desktop', { name, move: move.id })
        return `Asked ${name} to move to ${to}.`
      }],
      ['Only copy ahead', async () => {
        if (!to || to.includes('/')) throw new Error('Choose another site to copy ahead to.')
        await call('PrepareMove', { name, site: to, seen: await seen() })
        return `Idle link time will copy ${name} to ${to}.`
      }],
    ],
  })
}

/** @param {string} name */
export function takeSnapshot(name) {
  const requestId = crypto.getRandomValues(new Uint32Array(2)).join('-'), seen = revisionOf(name)
  let snapshot = ''
  ask({
    title: `Take a snapshot of ${name}`,
    body: () => [
      h('label', {}, 'Its name', h('input', { id: 'snapshot', required: true, autocomplete: 'off', oninput: event => { snapshot = event.target.value.trim() } })),
      h('p', {}, muted('It keeps the disk as it is now. The desktop is not paused.')),
    ],
    actions: [['Take it', async () => call('TakeSnapshot', { requestId, name, snapshot, seen: await seen() }).then(() => `Took ${name}@${snapshot}.`)]],
  })
}

/** @param {Desktop} d @param {Snapshot} s */
export const rollBack = (d, s, seen = revisionOf(d.name)) => ask({
  title: `Roll ${d.name} back to ${s.name}?`,
  body: () => [
    word(d.state) !== 'stopped' && notice('warn', 'Its power is cut, so whatever its user has not saved is lost. It boots again afterwards.'),
    h('p', {}, `Its disk goes back to how it was on ${date(s.taken)}. The disk as it is now is kept as a snapshot, so this can be undone.`),
  ],
  actions: [['Roll back', async () => {
    const { undo } = await call('RollBackDesktop', { name: d.name, snapshot: s.id, seen: await seen() })
    return `Rolled ${d.name} back.${undo ? ` To undo that, roll back to ${undo.name}.` : ''}`
  }]],
})

/** @param {Move} m */
export const cancelMove = m => ask({
  title: `Cancel the move of ${m.desktop}?`,
  moot() {
    const now = poll('GetDesktop', { name: m.desktop }, 400).value?.desktop.moves?.find(other => other.id === m.id)
    return now?.ended && `There is nothing to cancel: the move has ended as ${word(now.state)}.`
  },
  body: () => [h('p', {}, `${unasked(m) ? 'Its host' : m.byUser ? 'Its user' : 'An operator'} asked for it to go to ${m.toNode ?? m.to}, ${ago(m.requested)}. It will stay at ${m.from}.`)],
  actions: [['Cancel the move', async () => {
    const state = word((await call('CancelMove', { name: m.desktop, id: m.id })).move.state)
    return state === 'cancelled' ? `Cancelled the move of ${m.desktop}.` : `Too late: the move of ${m.desktop} has ended as ${state}.`
  }]],
})

/** @param {string} target a site, or a node as SITE/NAME @param {string} desktops @param {() => Child} caution */
export const drain = (target, desktops, caution, seen = revisionAt(target)) => ask({
  title: `Drain ${target}?`,
  body: () => [h('p', {}, `Live moves take its ${desktops} to ${target.includes('/') ? 'the site’s other nodes' : 'other sites'}, and any deleted ones go too. It is given no more until you undrain it.`), caution()],
  actions: [['Drain', async () => call('StartDrain', { target, seen: await seen() }).then(() => `Draining ${target}.`)]],
})

/** @param {string} target */
export const undrain = (target, seen = revisionAt(target)) => ask({
  title: `Undrain ${target}?`,
  body: () => [h('p', {}, 'It takes desktops again, and the drain’s moves are cancelled. Desktops that have left stay where they are.')],
  actions: [['Undrain', async () => call('EndDrain', { target, seen: await seen() }).then(() => `${target} takes desktops again.`)]],
})

/**
 * Reports whether a host began the move by itself.
 * @param {Move} m
 */
export const unasked = m => m.kind === 'MOVE_KIND_AHEAD' || m.kind === 'MOVE_KIND_RETREAT'
