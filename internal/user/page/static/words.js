// @ts-check
// What the cluster says, put for someone who has never heard of nodes.

/** @typedef {{tone: 'good' | 'busy' | 'warn' | 'off', title: string, text: string, startable?: boolean, runs?: boolean, asleep?: boolean, closed?: boolean}} Condition */

/** @param {string} clause */
export const sentence = clause => clause.charAt(0).toUpperCase() + clause.slice(1).replace(/[.\s]*$/, '.')

/** @param {import('./client').Failure} failure */
export function explain({ code, message }) {
  if (code === 'unavailable' && message.includes('may yet')) return 'Driftdesk has not answered, so this may or may not be done. Check your network.'
  if (code === 'unavailable') return 'Driftdesk cannot be reached just now. Check your network, and try again.'
  return sentence(message)
}

/** @param {import('./client').Failure} failure that shuts the user out */
export function whySignedOut(failure) {
  if (failure.code === 'invalid_argument') return explain(failure)
  if (failure.message.includes('malformed')) return 'That code is incomplete. Copy the whole of it, and try again.'
  if (failure.message.includes('clock')) return 'This device’s date or time is wrong. Put it right, and sign in again.'
  const fate = failure.message.includes('expired') ? 'has expired' : 'does not open any desktop now'
  return `Your sign-in ${fate}. If you typed it, check it. Otherwise ask your help desk for a new one.`
}

/** @param {import('./client').Failure} failure of the search for a user's desktops */
export const whyNotFound = ({ code, message }) => code === 'failed_precondition'
  ? 'One of Driftdesk’s sites has been lost, and your desktop may have been there. Your sign-in is still good. Ask your help desk to recover the desktop, and this page will show it.'
  : `This page keeps trying. If your network is fine, tell your help desk: “${message}”.`

/** @type {Condition} */
export const keptOut = {
  tone: 'warn',
  title: 'Its site has been cut off for too long',
  text: 'Your desktop is safe, but its site lets nobody in until it hears from the others. Your help desk can let people in sooner.',
}

/** @param {string} site @returns {Condition} */
export const waking = site => ({ tone: 'busy', title: `Waking at ${site}`, text: 'This usually takes a few seconds.' })

/** @param {import('./protocol').Desktop} desktop @returns {Condition} */
export function condition({ state, site, poweredOff, trouble, failsOver, pin, moves }) {
  const move = moves?.at(-1)
  switch (state.replace('DESKTOP_STATE_', '')) {
    case 'RUNNING':
      if (move && !/ARRIVED|SKIPPED|REFUSED|FAILED|CANCELLED|SUPERSEDED/.test(move.state)) {
        return { tone: 'busy', title: `Moving from ${site} to ${move.to}`, text: 'You can work in it on the way.', runs: true }
      }
      return { tone: 'good', title: `Running at ${site}`, text: pin ? 'Your help desk is keeping it there, so it will not follow you.' : '', runs: true }
    case 'STARTING':
      return { tone: 'busy', title: `Starting at ${site}`, text: 'This usually takes a few seconds.' }
    case 'DOZING':
    case 'ASLEEP':
      return { tone: 'off', title: `Asleep at ${site}`, text: 'It wakes when you open it, with the programs that it had.', asleep: true }
    case 'WAKING':
      return waking(site)
    case 'STOPPED':
      if (poweredOff) return { tone: 'off', title: `Shut down at ${site}`, text: 'Your files are as you left them.', startable: true }
      return { tone: 'off', title: 'Stopped by your help desk', text: 'Only they can start it again.' }
    case 'RECOVERING':
      return { tone: 'warn', title: `Its computer at ${site} has failed`, text: 'It is restarting on another, with the files that you had saved.' }
  }
  if (failsOver) {
    const time = new Date(failsOver).toLocaleTimeString([], { timeStyle: 'short' })
    return { tone: 'warn', title: `Its computer at ${site} is not answering`, text: `Unless that is back by about ${time}, your desktop restarts on another, with the files that you had saved.` }
  }
  if (trouble) return { tone: 'warn', title: `Not answering at ${site}`, text: `If this lasts, restart it, or tell your help desk: “${trouble}”.` }
  return { tone: 'warn', title: `Paused at ${site}`, text: 'It should go on in a moment.' }
}

/** Which outlasts a holiday. */
const tellOfRestartFor = 30 * 24 * 3600e3

/** @param {string | number} time */
const when = time => new Date(time).toLocaleString('en', { weekday: 'long', day: 'numeric', month: 'long', hour: 'numeric', minute: '2-digit' })

/** @param {import('./protocol').Desktop} desktop */
export const wakefulness = ({ awakeUntil }) => awakeUntil ? `It stays awake until ${when(awakeUntil)}.` : ''

/** @param {import('./protocol').Desktop} desktop */
export function lastRestart({ stalls = [] }) {
  const ended = stalls.filter(stall => stall.rebooted).at(-1)?.ended
  const recent = ended && Date.now() - Date.parse(ended) < tellOfRestartFor
  return recent ? `A fault restarted it on ${when(ended)}, which closed the programs that were open.` : ''
}

/** @param {number} time */
export const ending = time => `Your sign-in ends on ${when(time)}. Save your work by then, and ask your help desk for a new code.`

/** @returns {Condition} */
export const outOfReach = () => ({
  tone: 'warn',
  title: navigator.onLine ? 'Reconnecting…' : 'You are offline',
  text: 'Your desktop cannot be reached from here just now. This page keeps trying. If it is back within five minutes, what you type meanwhile still arrives.',
})
