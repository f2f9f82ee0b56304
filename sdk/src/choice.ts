// Clients that have the same list of gateways must not all choose alike. So each has an order of its own in which it fails over,
// draws the gateway at which it settles, and makes every move that nothing forces at a random time. A move only changes where the
// next call goes, and sends nothing again. The Go client has the same rules. See journal/spreading-clients.md.
import { maxReturnPauseMs, Return } from './failover.js'
import { compare, isFitAgain, Limps } from './limp.js'
import type { Link } from './link.js'

/** The least time before a client makes a move that nothing forces. */
const firstOccasionMs = 500

const randomIndex = (length: number) => Math.floor(Math.random() * length)

/** Spaces out the moves that nothing forces. Its pause doubles with each occasion, so that a crowd comes to rest even if no move helps. */
class Occasions {
  private pauseMs = 0
  private dueMs = -Infinity

  /** Is called whenever there is a reason to move. It is true once in each pause, at a random time. */
  isDue(): boolean {
    const now = performance.now()
    if (now < this.dueMs) return false
    const isFirst = this.dueMs === -Infinity
    this.pauseMs = now - this.dueMs > maxReturnPauseMs ? firstOccasionMs : Math.min(2 * this.pauseMs, maxReturnPauseMs)
    this.dueMs = now + this.pauseMs * (1 + Math.random())
    return !isFirst
  }
}

/** Says which node a client tries first. Its methods never fail, and ask in the background. */
export class Choice {
  /** The index in `links` of the node to try first, modulo their number. */
  preferred = 0
  /** The client goes back to `home`, and makes `drawn` its home once that proves as quick. */
  private home = 0
  private drawn: number
  private readonly toHome = new Return()
  private readonly toOthers = new Occasions()
  private readonly fromOverload = new Occasions()
  private readonly limps = new Limps()

  /** The first `given` of the links are those that the user gave. `isAccepting` reports whether a gateway takes requests. */
  constructor(
    private readonly links: () => readonly Link[],
    private readonly given: number,
    private readonly isAccepting: (link: Link) => Promise<boolean>,
  ) {
    this.drawn = randomIndex(given)
  }

  private at(index: number): Link {
    const links = this.links()
    return links[index % links.length] as Link
  }

  /** Lets the client settle at the gateway that it has drawn, and go back there after a failure. */
  async moveIfDue() {
    const { preferred, home, drawn } = this
    const isAway = this.at(preferred) !== this.at(home)
    if (isAway && this.toHome.isDue()) void this.returnIfFit(preferred, home)
    if ((!isAway && home === drawn) || !this.toOthers.isDue()) return
    const ofDrawn = home !== drawn && (await this.compare(drawn, home))
    if (ofDrawn === 'as quick' || ofDrawn === 'quicker') return this.settle(preferred, drawn)
    // A failure may have taken the client to a distant gateway, although it was given a nearer one.
    const other = randomIndex(this.given)
    if (isAway && other !== home && other !== preferred && (await this.compare(other, preferred)) === 'quicker') this.move(preferred, other)
  }

  /** Prefers a better node if the preferred one, at which a call has taken that long, limps. */
  async leaveIfLimping(tookMs: number, link: Link) {
    const [links, preferred] = [this.links(), this.preferred]
    if (this.at(preferred) !== link) return
    const better = await this.limps.note(tookMs, link, links)
    if (better) this.move(preferred, links.indexOf(better))
  }

  /**
   * Is told that a gateway has answered `overloaded`. If that goes on, the client tries another. It stays there unless that is
   * slower, since the gateway that it has left would look well as soon as enough clients had gone. At one that its user has not given,
   * it stays for up to a minute.
   */
  async leaveIfOverloaded(link: Link) {
    const [{ length }, preferred] = [this.links(), this.preferred]
    if (length < 2 || this.at(preferred) !== link || !this.fromOverload.isDue()) return
    const other = (preferred + 1 + randomIndex(length - 1)) % length
    const comparison = await this.compare(other, preferred)
    if (!comparison) return
    if (comparison === 'slower') this.move(preferred, other)
    else if (other < this.given) this.settle(preferred, other)
    else if (this.move(preferred, other)) this.toHome.postpone()
  }

  private async returnIfFit(from: number, home: number) {
    const isFit = (await this.isAccepting(this.at(home))) && (await isFitAgain(this.at(home), this.at(from)))
    if (isFit && this.move(from, home)) this.toHome.done()
  }

  private async compare(index: number, current: number) {
    return (await this.isAccepting(this.at(index))) ? compare(this.at(index), this.at(current)) : undefined
  }

  /** Prefers another node, unless the client has moved meanwhile. */
  private move(from: number, to: number): boolean {
    if (this.preferred !== from) return false
    this.preferred = to
    return true
  }

  private settle(from: number, to: number) {
    if (this.move(from, to)) this.home = this.drawn = to
  }
}
